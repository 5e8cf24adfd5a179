// The bytes of a peer connection: the handshake and the framing.
#include "fuzz_input.h"
#include "transport/address.h"
#include "transport/framing.h"
#include "transport/hello.h"

namespace coblob::fuzz {
namespace {

using namespace transport;

void parse_handshake(ByteSpan input) {
  constexpr uint32_t kWireVersion = 1;
  if (input.size() < sizeof(HelloPrefix)) return;
  try {
    const HelloPrefix prefix = decode_hello_prefix(input.first(sizeof(HelloPrefix)));
    const ByteSpan body = input.subspan(sizeof(HelloPrefix));
    if (body.size() < prefix.hello_size) return;
    const Hello hello = decode_hello(prefix, body.first(prefix.hello_size), kWireVersion);
    std::string bytes = encode_hello(kWireVersion, hello);
    constexpr size_t kSizeOffset = offsetof(HelloPrefix, hello_size);
    require(std::ranges::equal(as_byte_span(bytes).first(kSizeOffset), input.first(kSizeOffset)),
            "an accepted handshake has the local magic and wire_version");
    bytes.erase(0, sizeof(HelloPrefix));
    require(bytes.size() <= prefix.hello_size && std::ranges::equal(as_byte_span(bytes), body.first(bytes.size())),
            "an accepted handshake encodes to the same bytes, without the fields of a later release");
    parse_address(hello.sender_address);
    check_hello_pair(hello, {.cluster_name = "a", .sender = NodeId{1}});
  } catch (const ConnectionError& error) {
    require(*error.what() != '\0', "a rejection names its cause");
  }
}

// The last element is nullopt if the parser rejects the input.
std::vector<std::optional<std::vector<std::byte>>> parse_frames(ByteSpan input, size_t part_size) {
  constexpr size_t kMaxFrameSize = 1000;
  std::vector<std::optional<std::vector<std::byte>>> frames;
  FrameParser parser(kMaxFrameSize);
  try {
    for (size_t offset = 0; offset < input.size(); offset += part_size) {
      parser.parse_input(input.subspan(offset, std::min(part_size, input.size() - offset)), [&](ByteSpan frame) {
        require(frame.size() <= kMaxFrameSize, "a frame is within max_frame_size");
        frames.emplace_back(std::in_place, frame.begin(), frame.end());
      });
    }
  } catch (const ConnectionError&) {
    frames.emplace_back();
  }
  return frames;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, size_t size) {
  if (size == 0) return 0;
  parse_handshake({data, size});
  const ByteSpan stream(data + 1, size - 1);
  require(parse_frames(stream, size) == parse_frames(stream, std::to_integer<size_t>(data[0]) + 1),
          "the frames do not depend on the read boundaries");
  return 0;
}

}  // namespace coblob::fuzz
