#include "cli/options.h"

#include <absl/strings/numbers.h>

#include "platform/size_text.h"

namespace coblob::cli {
namespace {

constexpr std::string_view kSubcommandTerminator = "++";
constexpr std::string_view kEscapedTerminator("++\0", 3);  // No real argument has a NUL byte.

void add_unescape_transformers(CLI::App& command) {
  const auto unescape_argument = [](std::string& text) {
    if (text == kEscapedTerminator) text = kSubcommandTerminator;
    return std::string();
  };
  for (CLI::Option* option : command.get_options()) option->transform(CLI::Validator(unescape_argument, ""));
  for (CLI::App* subcommand : command.get_subcommands({})) add_unescape_transformers(*subcommand);
}

}  // namespace

void parse_arguments(CLI::App& app, std::vector<std::string> arguments) {
  add_unescape_transformers(app);
  std::replace(arguments.begin(), arguments.end(), kSubcommandTerminator, kEscapedTerminator);
  std::ranges::reverse(arguments);  // CLI11 takes them from the back.
  app.parse(arguments);
}

CLI::Validator make_decimal_transformer() {
  const auto normalize_number = [](std::string& text) -> std::string {
    uint64_t number = 0;
    if (!absl::SimpleAtoi(text, &number)) return "'" + text + "' is not an unsigned 64-bit decimal number";
    text = std::to_string(number);
    return {};
  };
  return {normalize_number, ""};
}

void add_connection_options(CLI::App& command, ConnectionOptions& connection) {
  command.add_option("--socket", connection.socket_path, "Socket of the local node [default: $COBLOB_SOCKET]")
      ->type_name("PATH");
  add_duration_option(command, "--timeout", connection.client.timeout, "Timeout of each call [default: 10s]");
}

CLI::App& add_client_command(CLI::App& app, const std::string& name, const std::string& description,
                             ConnectionOptions& connection) {
  CLI::App& command = *app.add_subcommand(name, description);
  add_connection_options(command, connection);
  return command;
}

CLI::Option* add_size_option(CLI::App& command, const std::string& name, uint64_t& byte_count,
                             const std::string& description) {
  const auto normalize_size = [](std::string& text) -> std::string {
    const std::optional<uint64_t> size = parse_size_text(text);
    if (!size) return "'" + text + "' is not an integer with a unit, such as 512MiB or 16GiB";
    text = std::to_string(*size);
    return {};
  };
  return command.add_option(name, byte_count, description)
      ->transform(CLI::Validator(normalize_size, ""))
      ->check(CLI::Range(int64_t{1}, INT64_MAX).description(""))
      ->type_name("SIZE");
}

CLI::Option* add_memory_option(CLI::App& command, uint64_t& memory_bytes) {
  return add_size_option(command, "--memory", memory_bytes, "Memory for blobs on each node, such as 512MiB or 16GiB");
}

void add_override_option(CLI::App& command, std::vector<std::string>& config_overrides) {
  command.add_option("--set", config_overrides, "Set a key in the config of every node; repeatable")
      ->type_name("SECTION.KEY=VALUE")
      ->allow_extra_args(false);
}

}  // namespace coblob::cli
