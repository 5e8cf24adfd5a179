// A Stream after its TLS handshake, whose peer has an independent implementation of the record layer. The peer sends
// authentic records with any content, and altered, replayed, reordered and truncated ones.
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <numeric>

#include "fuzz_input.h"
#include "test_credentials.h"
#include "transport/connection_error.h"
#include "transport/stream.h"
#include "transport/tls_context.h"

namespace coblob::fuzz {
namespace {

using namespace transport;
using namespace std::string_literals;

constexpr size_t kTagSize = 16;
constexpr size_t kMaxContentSize = 1 << 14;
constexpr char kApplicationData = SSL3_RT_APPLICATION_DATA;

std::string make_key_update() { return "\x18\0\0\1\0\x16"s; }

std::string make_data(size_t size) {
  std::string data(size, '\0');
  std::iota(data.begin(), data.end(), static_cast<char>(size));
  return data;
}

class ReferenceEncryptor {
 public:
  explicit ReferenceEncryptor(const TrafficSecret& secret) : secret_(secret) {}

  // plaintext has the content, its type and the padding.
  std::string encrypt_record(const std::string& plaintext) {
    const size_t body_size = plaintext.size() + kTagSize;
    std::string record = "\x17\3\3"s + static_cast<char>(body_size >> 8) + static_cast<char>(body_size) + plaintext;
    record.resize(record.size() + kTagSize);
    TrafficSecret nonce = expand_label("iv", 12);
    for (size_t index = 0; index < sizeof sequence_; ++index) nonce[11 - index] ^= sequence_ >> (8 * index);
    ++sequence_;
    const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(EVP_CIPHER_CTX_new(),
                                                                                  EVP_CIPHER_CTX_free);
    auto* const header = reinterpret_cast<uint8_t*>(record.data());
    uint8_t* const body = header + TlsRecordCipher::kHeaderSize;
    int size = 0;
    EVP_EncryptInit(context.get(), EVP_aes_128_gcm(), expand_label("key", 16).data(), nonce.data());
    EVP_EncryptUpdate(context.get(), nullptr, &size, header, TlsRecordCipher::kHeaderSize);
    EVP_EncryptUpdate(context.get(), body, &size, body, static_cast<int>(plaintext.size()));
    EVP_EncryptFinal(context.get(), body, &size);
    EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, body + plaintext.size());
    return record;
  }

  void update_key() {
    secret_ = expand_label("traffic upd", sizeof secret_);
    sequence_ = 0;
  }

 private:
  // The first size bytes of the result are valid.
  TrafficSecret expand_label(const std::string& label, char size) const {
    const std::string info = "\0"s + size + static_cast<char>(6 + label.size()) + "tls13 " + label + "\0\1"s;
    TrafficSecret output{};
    HMAC(EVP_sha256(), secret_.data(), sizeof secret_, reinterpret_cast<const uint8_t*>(info.data()), info.size(),
         output.data(), nullptr);
    return output;
  }

  TrafficSecret secret_;
  uint64_t sequence_ = 0;
};

// A Stream and the socket of its peer.
class Connection {
 public:
  explicit Connection(Role role) {
    static const TestCredentials kCredentials;
    static const TlsContext kContext = create_tls_context(kCredentials.get_files());
    asio::ip::tcp::acceptor acceptor(io_context_, {asio::ip::address_v4::loopback(), 0});
    socket_.connect(acceptor.local_endpoint());
    socket_.non_blocking(true);
    socket_.set_option(asio::ip::tcp::no_delay(true));
    socket_.set_option(asio::socket_base::linger(true, 0));  // No port stays in TIME_WAIT.
    stream_.emplace(FileDescriptor(acceptor.accept().release()), "peer");
    stream_->set_option(SOL_SOCKET, SO_SNDBUF, 1);  // Causes partial writes.
    stream_->start_tls(*kContext, role);
    TlsHandshake handshake(*kContext, role == Role::kInitiator ? Role::kAcceptor : Role::kInitiator);
    for (bool is_stream_ready = false, is_peer_ready = false; !is_stream_ready || !is_peer_ready;) {
      is_stream_ready = is_stream_ready || stream_->advance_tls_handshake();
      stream_->write_some({});
      std::string output;
      is_peer_ready = is_peer_ready || handshake.process_input(as_byte_span(receive_bytes()), output);
      for (std::string_view rest = output; !rest.empty();) rest.remove_prefix(send_bytes(rest));
    }
    peer_encryptor_.emplace(handshake.get_sending_secret());
    stream_encryptor_.emplace(handshake.get_receiving_secret());
  }

  ReferenceEncryptor& get_peer_encryptor() { return *peer_encryptor_; }

  // Equal ciphertext implies that each record has the next nonce.
  void check_writes(const std::vector<size_t>& sizes) {
    std::string expected;
    std::string received;
    for (const size_t size : sizes) {
      const std::string data = make_data(size);
      while (stream_->write_some(as_byte_span(data)) != size) received += receive_bytes();
      for (size_t offset = 0; offset < size; offset += kMaxContentSize)
        expected += stream_encryptor_->encrypt_record(data.substr(offset, kMaxContentSize) + kApplicationData);
    }
    for (; received.size() < expected.size(); stream_->write_some({})) received += receive_bytes();
    require(received == expected, "partial writes neither repeat nor omit a record");
  }

  // Sends ciphertext in parts, ends the connection, and returns what the Stream has read until it failed.
  std::pair<std::string, FailureCause> read_stream(std::string_view ciphertext, size_t part_size, size_t buffer_size) {
    std::string data;
    std::vector<std::byte> buffer(buffer_size);
    try {
      for (bool is_open = true;;) {
        ciphertext.remove_prefix(send_bytes(ciphertext.substr(0, part_size)));
        if (ciphertext.empty() && std::exchange(is_open, false)) socket_.shutdown(asio::socket_base::shutdown_send);
        data.append(reinterpret_cast<const char*>(buffer.data()), stream_->read_some(buffer));
      }
    } catch (const ConnectionError& error) {
      return {data, error.get_cause()};
    }
  }

 private:
  size_t send_bytes(std::string_view bytes) {
    asio::error_code error;
    return socket_.write_some(asio::buffer(bytes), error);
  }

  std::string receive_bytes() {
    std::string bytes(socket_.available(), '\0');
    socket_.read_some(asio::buffer(bytes));
    const int is_enabled = 1;  // A delayed acknowledgement would block the small send buffer.
    setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_QUICKACK, &is_enabled, sizeof is_enabled);
    return bytes;
  }

  asio::io_context io_context_;
  asio::ip::tcp::socket socket_{io_context_};
  std::optional<Stream> stream_;
  std::optional<ReferenceEncryptor> peer_encryptor_;
  std::optional<ReferenceEncryptor> stream_encryptor_;
};

enum class Action : uint8_t { kData, kKeyUpdate, kAnyPlaintext, kFlipBit, kReplay, kReorder, kTruncate, kRawBytes };

struct Step {
  uint8_t action = 0;
  uint16_t size = 0;
  uint16_t position = 0;
  std::string bytes;
};

// What the peer sends, and what the Stream must make of it.
struct Transcript {
  // Returns false if the Stream must not accept the record, or any later one.
  bool add_step(const Step& step, ReferenceEncryptor& encryptor) {
    const auto action = static_cast<Action>(step.action % 8);
    std::string plaintext = make_data(step.size % (kMaxContentSize + 512)) + kApplicationData;
    if (action == Action::kKeyUpdate) plaintext = make_key_update();
    if (action == Action::kAnyPlaintext) plaintext = step.bytes;
    const std::string unpadded = plaintext.substr(0, plaintext.find_last_not_of('\0') + 1);
    const std::string record = encryptor.encrypt_record(plaintext + std::string(step.position % 4, '\0'));

    std::string sent = record;
    if (action == Action::kFlipBit) sent[step.position % sent.size()] ^= static_cast<char>(1 << step.action / 32);
    if (action == Action::kReplay && !last_record.empty()) sent = last_record;
    if (action == Action::kReorder) sent = encryptor.encrypt_record(plaintext) + record;
    if (action == Action::kTruncate) sent.resize(step.position % (sent.size() - kTagSize / 2));
    if (action == Action::kRawBytes) sent = step.bytes;
    ciphertext += sent;
    last_record = record;
    if (sent != record || record.size() > TlsRecordCipher::kMaxRecordSize) return false;
    if (unpadded == make_key_update()) {
      encryptor.update_key();
      return true;
    }
    if (!unpadded.ends_with(kApplicationData)) return false;
    data.append(unpadded, 0, unpadded.size() - 1);
    return true;
  }

  std::string ciphertext;
  std::string data;
  std::string last_record;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, size_t size) {
  constexpr size_t kMaxStepCount = 8;
  if (size < 3) return 0;
  const auto get_size = [data](size_t index) {
    const auto root = std::to_integer<size_t>(data[index]);
    return root * root + 1;
  };
  Connection connection(static_cast<Role>(get_size(0) % 2));
  connection.check_writes({get_size(0), get_size(1), get_size(2)});

  Transcript transcript;
  ReferenceEncryptor& encryptor = connection.get_peer_encryptor();
  const bool is_valid = std::ranges::all_of(decode_padded_objects<Step>({data + 3, size - 3}, kMaxStepCount),
                                            [&](const Step& step) { return transcript.add_step(step, encryptor); });
  // These records complete one whose size has grown.
  for (int count = is_valid ? 0 : 2; count > 0; --count)
    transcript.ciphertext += encryptor.encrypt_record(make_data(kMaxContentSize) + kApplicationData);

  const auto [received, cause] = connection.read_stream(transcript.ciphertext, get_size(1) + 16, get_size(2));
  require(transcript.data.starts_with(received), "a caller gets only the data of authentic records, in order");
  require(cause == (is_valid ? FailureCause::kClosed : FailureCause::kRejected), "only an invalid record is rejected");
  require(!is_valid || received == transcript.data, "all data precedes the end of the connection");
  return 0;
}

}  // namespace coblob::fuzz
