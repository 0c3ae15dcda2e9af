#include "simulation/contents/content_checker.h"

#include <fmt/format.h>

#include <ranges>

#include "common/base/check.h"
#include "contents/format/extent_arithmetic.h"

namespace fieldlock::simulation {

std::string FileImage::read(FileRange range) const {
  range = intersect_ranges(range, {0, size});
  std::string result(range.length, '\0');
  if (const FileRange stored = intersect_ranges(range, {base, bytes.size()}); stored.length != 0)
    result.replace(stored.offset - range.offset, stored.length, bytes, stored.offset - base, stored.length);
  return result;
}

void FileChange::apply_to(FileImage& image) const {
  if (kind == Kind::hole) {
    if (const FileRange hole = intersect_ranges(range, {image.base, image.bytes.size()}); hole.length != 0)
      image.bytes.replace(hole.offset - image.base, hole.length, hole.length, '\0');
    return;
  }
  image.size = kind == Kind::truncation ? range.offset : std::max(image.size, range.get_end());
  image.bytes.resize(std::max(image.size, image.base) - image.base);
  if (kind == Kind::write) image.bytes.replace(range.offset - image.base, range.length, bytes);
}

ContentChecker::StateId ContentChecker::add_change(StateId parent, FileChange change, std::int64_t mtime_ns) {
  states_.push_back({parent, std::move(change)});
  check(states_by_mtime_.emplace(mtime_ns, get_latest_state()).second, "each change has its own mtime");
  return get_latest_state();
}

ContentChecker::StateId ContentChecker::find_state(std::int64_t mtime_ns) const {
  const auto state = states_by_mtime_.find(mtime_ns);
  return state != states_by_mtime_.end() ? state->second : 0;
}

bool ContentChecker::includes(StateId state, StateId earlier) const {
  while (state > earlier) state = states_[state].parent;
  return state == earlier;
}

FileImage ContentChecker::make_image(StateId state) const {
  const StateId origin = includes(state, published_) ? published_ : 0;
  FileImage image = origin == published_ ? published_image_ : FileImage{published_image_.base};
  std::vector<StateId> path;
  for (; state != origin; state = states_[state].parent) path.push_back(state);
  for (const StateId step : std::views::reverse(path)) states_[step].change.apply_to(image);
  return image;
}

void ContentChecker::confirm_publication(StateId state, std::string_view evidence) {
  if (includes(published_, state)) return;
  expect_inclusion(state, published_, evidence);
  published_image_ = make_image(state);
  published_ = state;
}

void ContentChecker::expect_inclusion(StateId state, StateId earlier, std::string_view call) {
  if (!includes(state, earlier))
    report_violation(fmt::format("{} shows state {}, which lacks state {}", call, state, earlier));
}

void ContentChecker::report_violation(std::string_view description) {
  violations_.push_back(fmt::format("{}: {}", name_, description));
}

}  // namespace fieldlock::simulation
