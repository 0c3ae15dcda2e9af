#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <random>

#include "cluster/mount/mount_fixture.h"
#include "cluster/mount/run_as_user.h"

namespace fieldlock {
namespace {

TEST_F(Mount, FallocateAgreesWithTheLocalFileSystem) {
  const std::string local_path = cluster_->get_temporary_directory() / "local";
  const std::array files{open_path(local_path, O_RDWR | O_CREAT),
                         open_path(first_->get_path("file"), O_RDWR | O_CREAT),
                         open_path(second_->get_path("file"), O_RDWR)};
  const auto read_file = [](const Descriptor& file) {
    ::lseek(file.get(), 0, SEEK_SET);
    return read_text(file);
  };
  constexpr std::array modes{0,
                             FALLOC_FL_KEEP_SIZE,
                             FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                             FALLOC_FL_ZERO_RANGE,
                             FALLOC_FL_ZERO_RANGE | FALLOC_FL_KEEP_SIZE,
                             FALLOC_FL_PUNCH_HOLE};
  constexpr int removal_step = 60;
  std::minstd_rand random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto draw_below = [&](off_t bound) { return static_cast<off_t>(random() % bound); };
  for (int step = 0; step < removal_step + 20; ++step) {
    if (step == removal_step) ASSERT_EQ(::unlink(first_->get_path("file").c_str()), 0);
    const Descriptor& file = files[step < removal_step ? 1 + (step % 2) : 2];
    const int mode = modes[draw_below(modes.size())];
    const off_t offset = draw_below(12'000);
    const off_t length = draw_below(6000);
    const off_t size = draw_below(10'000);
    const auto run_step = [&](const Descriptor& target) {
      const std::string bytes(3000, static_cast<char>('a' + (step % 26)));
      if (step % 3 == 0) EXPECT_EQ(::ftruncate(target.get(), size), 0);
      if (step % 3 == 1) EXPECT_EQ(::pwrite(target.get(), bytes.data(), bytes.size(), size), bytes.size());
      return get_error_number(::fallocate(target.get(), mode, offset, length));
    };
    ASSERT_EQ(run_step(file), run_step(files[0])) << "step " << step;
    const std::string contents = step < removal_step ? read_path(first_->get_path("file")) : read_file(file);
    ASSERT_TRUE(contents == read_file(files[0])) << "step " << step;
  }
}

TEST_F(Mount, FallocateByAnotherUserClearsSetgidWithoutGroupExecute) {
  const std::string path = first_->get_path("file");
  const Descriptor root = open_path(first_->get_root(), O_PATH);
  write_path(path, "text");
  ASSERT_EQ(::chmod(path.c_str(), 02666), 0);
  run_as_user(1000, [&] {
    const Descriptor file{::openat(root.get(), "file", O_WRONLY | O_CLOEXEC)};
    EXPECT_EQ(get_error_number(::fallocate(file.get(), 0, 0, 100)), 0);
  });
  const struct stat status = stat_path(second_->get_path("file"));
  EXPECT_EQ(status.st_mode, S_IFREG | 0666U);
  EXPECT_EQ(status.st_size, 100);
}

}  // namespace
}  // namespace fieldlock
