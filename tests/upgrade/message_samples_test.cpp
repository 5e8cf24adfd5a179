// Compares all that nodes and workers exchange with golden/messages, which has one file for each release.
#include "message_samples.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "ipc/messages.h"
#include "protocol/format/child_messages.h"
#include "protocol/format/disk_log_format.h"
#include "protocol/format/messages.h"
#include "protocol/metadata/greeting.h"
#include "protocol/metadata/last_run.h"
#include "transport/hello.h"
#include "transport/pull_messages.h"

namespace coblob::upgrade {
namespace {

// The operations of workers have Since fields in the messages of children too.
static_assert(ipc::kProtocolVersion == protocol::kMaxClusterVersion);

constexpr const char* kAdvice =
    "If the change is intended, run `cmake --build --preset release --target write_message_samples`. A released format "
    "can only grow; see CONTRIBUTING.md.";

// What this build sends and accepts at one version.
struct Catalog {
  explicit Catalog(EncodingVersion catalog_version) : version(catalog_version) {
    add_alternatives<protocol::Message>("Message");
    add_alternatives<protocol::ChildItem>("ChildItem");
    add_alternatives<protocol::ParentItem>("ParentItem");
    add_alternatives<protocol::DiskRecord>("DiskRecord");
    add_alternatives<ipc::RequestBody>("WorkerRequest");
    add_alternatives<ipc::Payload>("WorkerPayload");
    add_structs<protocol::ChildFrame, protocol::ParentFrame, protocol::Greeting, protocol::LastRun, ipc::AttachRequest,
                ipc::AttachReply, ipc::Request, ipc::Reply, transport::HelloPrefix, transport::Hello,
                transport::PullRequest, transport::ChunkHeader, transport::Receipt>();
  }

  template <typename... Types>
  void add_structs() {
    (add_samples<Types, Types>(""), ...);
  }

  template <typename Variant>
  void add_alternatives(const std::string& variant_name) {
    [&]<typename... Alternatives>(std::variant<Alternatives...>* /*tag*/) {
      (add_samples<Variant, Alternatives>(variant_name + "."), ...);
    }(static_cast<Variant*>(nullptr));
  }

  template <typename Container, typename T>
  void add_samples(const std::string& prefix) {
    if (get_first_version<T>() > version) return;
    const std::string name = prefix + LayoutWriter(version, lines).add_type<T>();
    for (const bool is_full : {false, true}) {
      T object{};
      SampleBuilder(is_full).fill_object(object);
      const std::string key = fmt::format("{} {}", is_full ? "full" : "sparse", name);
      lines[key] = absl::BytesToHexString(encode_object(Container(std::move(object)), version));
      transcoders[key] = [](const std::string& bytes, EncodingVersion encoding_version) -> std::string {
        const std::optional<Container> decoded = decode_object<Container>(as_byte_span(bytes), encoding_version);
        if constexpr (!std::is_same_v<Container, T>) {
          if (decoded && !std::holds_alternative<T>(*decoded)) return "";
        }
        return decoded ? encode_object(*decoded, encoding_version) : "";
      };
    }
  }

  EncodingVersion version;
  SampleLines lines;
  // Each decodes a sample and encodes it again, or returns an empty string.
  std::map<std::string, std::string (*)(const std::string&, EncodingVersion)> transcoders;
};

SampleLines read_lines(const std::filesystem::path& path) {
  SampleLines lines;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    const size_t separator = line.find(" = ");
    lines[line.substr(0, separator)] = line.substr(separator + 3);
  }
  return lines;
}

std::vector<std::string> find_differences(SampleLines stored_lines) {
  const Catalog catalog(static_cast<EncodingVersion>(std::stoi(stored_lines.extract("version").mapped())));
  std::vector<std::string> differences;
  for (const auto& [key, text] : catalog.lines) {
    const auto stored = stored_lines.extract(key);
    if (!stored) {
      differences.push_back(key + " has no sample");
    } else if (const auto transcoder = catalog.transcoders.find(key); transcoder != catalog.transcoders.end()) {
      const std::string bytes = absl::HexStringToBytes(stored.mapped());
      if (transcoder->second(bytes, catalog.version) != bytes) differences.push_back(key + " has another encoding");
    } else if (!(text + " ").starts_with(stored.mapped() + " ") ||
               (text != stored.mapped() && catalog.version == protocol::kMaxClusterVersion)) {
      // An enum may have gained enumerators since an earlier version.
      differences.push_back(fmt::format("{} was {} and is {}", key, stored.mapped(), text));
    }
  }
  for (const auto& [key, text] : stored_lines) differences.push_back(key + " no longer exists");
  return differences;
}

const std::filesystem::path kUnreleasedPath = SAMPLE_DIRECTORY "/unreleased.txt";

void write_unreleased_file() {
  std::ofstream file(kUnreleasedPath);
  file << "version = " << int{protocol::kMaxClusterVersion} << "\n";
  for (const auto& [key, text] : Catalog(protocol::kMaxClusterVersion).lines) file << key << " = " << text << "\n";
}

TEST(MessageSamples, EachVersionHasItsStoredEncodings) {
  if (std::getenv("COBLOB_WRITE_MESSAGE_SAMPLES") != nullptr) write_unreleased_file();
  EXPECT_EQ(read_lines(kUnreleasedPath)["version"], std::to_string(protocol::kMaxClusterVersion)) << kAdvice;
  for (const auto& file : std::filesystem::directory_iterator(SAMPLE_DIRECTORY)) {
    const std::vector<std::string> differences = find_differences(read_lines(file));
    EXPECT_TRUE(differences.empty()) << fmt::format("{}:\n{}\n{}", file.path().string(), fmt::join(differences, "\n"),
                                                    kAdvice);
  }
}

TEST(MessageSamples, DetectsAMissingSampleAndAChangedLayout) {
  SampleLines lines = Catalog(protocol::kMaxClusterVersion).lines;
  lines["version"] = std::to_string(protocol::kMaxClusterVersion);
  ASSERT_TRUE(find_differences(lines).empty());
  lines.erase("full Message.Heartbeat");
  lines.at("full Message.LinkProbe") += "00";
  lines.at("sparse Message.SourceOffer").replace(0, 2, "ff");
  lines.at("type ValueId") = "{sequence:u64 origin:u32}";
  lines.at("enum WriteCondition") = "kNone kIfAbsent";
  lines["type Removed"] = "{}";
  EXPECT_EQ(find_differences(lines).size(), 6);
}

}  // namespace
}  // namespace coblob::upgrade
