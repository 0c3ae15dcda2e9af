#pragma once

// What the subcommands of `fieldlock cluster` share.

#include <filesystem>
#include <string>
#include <vector>

#include "cli/command_line.h"

namespace fieldlock::cli {

void add_directory_option(const Command& command, std::filesystem::path& directory);
void add_racks_option(const Command& command, std::vector<std::string>& racks);
void add_server_ids_argument(const Command& command, std::vector<std::uint32_t>& servers,
                             const char* description);

void add_membership_commands(CommandLine& command_line, CLI::App& parent);
void add_recover_command(CommandLine& command_line, CLI::App& parent);
void add_upgrade_command(CommandLine& command_line, CLI::App& parent);

}  // namespace fieldlock::cli
