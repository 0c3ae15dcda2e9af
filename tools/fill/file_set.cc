#include "fill/file_set.h"

#include <fmt/compile.h>
#include <xxhash.h>

#include <array>
#include <string_view>

namespace fieldlock::fill {
namespace {

constexpr std::array<std::string_view, 4> name_prefixes{"korvath_wgs_sample", "korvath_exome_cohort_sample",
                                                        "korvath_rnaseq_tumor_normal_pair",
                                                        "korvath_methylation_array_batch"};
constexpr std::array<std::string_view, 4> name_extensions{"bam", "bam.bai", "fastq.gz", "g.vcf.gz"};

std::uint64_t hash_file(std::uint64_t directory_index, std::uint64_t file_index) {
  return XXH3_64bits_withSeed(&file_index, sizeof(file_index), directory_index);
}

}  // namespace

std::uint64_t FileSet::get_project_count() const {
  return (directory_count + directories_per_project - 1) / directories_per_project;
}

std::string FileSet::make_project_path(std::uint64_t directory_index) const {
  return fmt::format("{}/project_{:05}", root, directory_index / directories_per_project);
}

std::string FileSet::make_directory_path(std::uint64_t directory_index) const {
  return fmt::format("{}/sequencing_run_{:08}", make_project_path(directory_index), directory_index);
}

std::string make_file_name(std::uint64_t directory_index, std::uint64_t file_index) {
  const std::uint64_t hash = hash_file(directory_index, file_index);
  return fmt::format(FMT_COMPILE("{}_{:07}_{:04}_{:08x}.{}"),
                     name_prefixes.at(directory_index % name_prefixes.size()), directory_index, file_index,
                     hash >> 32U, name_extensions.at(hash % name_extensions.size()));
}

std::uint32_t make_file_mode(std::uint64_t directory_index, std::uint64_t file_index) {
  return (hash_file(directory_index, file_index) & 16U) == 0 ? 0644 : 0640;
}

}  // namespace fieldlock::fill
