// Checks the record layer against OpenSSL's, and against altered records.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <random>

#include "base/codec.h"
#include "test_credentials.h"
#include "transport/connection_error.h"
#include "transport/stream.h"
#include "transport/tls_context.h"

namespace coblob::transport {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr TrafficSecret kTestSecret{1, 2, 3};

std::string make_random_bytes(size_t size) {
  std::string bytes(size, '\0');
  std::ranges::generate(bytes, std::minstd_rand(size));
  return bytes;
}

std::string encrypt_text(TlsRecordCipher& cipher, const std::string& text) {
  std::string records(TlsRecordCipher::get_max_encrypted_size(text.size()), '\0');
  records.resize(cipher.encrypt_data(as_byte_span(text), reinterpret_cast<std::byte*>(records.data())));
  return records;
}

std::string decrypt_text(TlsRecordCipher& cipher, const std::string& records) {
  std::string text;
  ByteSpan input = as_byte_span(records);
  for (size_t size = 0; (size = TlsRecordCipher::find_record_size(input)) != 0; input = input.subspan(size)) {
    std::string data(size, '\0');
    text.append(data, 0, cipher.decrypt_record(input.first(size), reinterpret_cast<std::byte*>(data.data())));
  }
  return text;
}

TEST(TlsRecordCipherTest, ReturnsNoDataOfARecordWithAnyAlteredBit) {
  TlsRecordCipher sender(kTestSecret);
  const std::string record = encrypt_text(sender, "value");
  for (size_t bit = 0; bit < 8 * record.size(); ++bit) {
    std::string altered = record + std::string(1 << 16, '\0');  // Completes a record whose size has grown.
    altered[bit / 8] = static_cast<char>(altered[bit / 8] ^ 1 << bit % 8);
    TlsRecordCipher receiver(kTestSecret);
    const ByteSpan input = as_byte_span(altered);
    std::vector<std::byte> output(TlsRecordCipher::kMaxRecordSize);
    EXPECT_THROW(receiver.decrypt_record(input.first(TlsRecordCipher::find_record_size(input)), output.data()),
                 ConnectionError)
        << "bit " << bit;
  }
}

TEST(TlsRecordCipherTest, RejectsRepeatedAndOmittedRecords) {
  TlsRecordCipher sender(kTestSecret);
  const std::string first = encrypt_text(sender, "same");
  const std::string second = encrypt_text(sender, "same");
  EXPECT_NE(first, second);
  for (const std::string& records : {first + first, second}) {
    TlsRecordCipher receiver(kTestSecret);
    EXPECT_THAT([&] { decrypt_text(receiver, records); }, ThrowsMessage<ConnectionError>(HasSubstr("bad record mac")));
  }
}

// The parameter is the role of the code under test. The other end uses OpenSSL alone.
class OpenSslPeerTest : public testing::TestWithParam<Role> {
 protected:
  OpenSslPeerTest() {
    GetParam() == Role::kInitiator ? SSL_set_accept_state(peer_.get()) : SSL_set_connect_state(peer_.get());
  }

  void connect_stream() {
    asio::ip::tcp::acceptor acceptor(io_context_, {asio::ip::address_v4::loopback(), 0});
    peer_socket_.connect(acceptor.local_endpoint());
    peer_socket_.non_blocking(true);
    peer_socket_.set_option(asio::ip::tcp::no_delay(true));
    SSL_set_fd(peer_.get(), peer_socket_.native_handle());
    stream_.emplace(FileDescriptor(acceptor.accept().release()), "peer");
    stream_->start_tls(*context_, GetParam());
    // The first data can arrive together with the end of the handshake.
    bool has_sent_greeting = false;
    do {
      if (!has_sent_greeting) has_sent_greeting = SSL_write(peer_.get(), "hi", 2) == 2;
    } while (!stream_->advance_tls_handshake());
    while (!has_sent_greeting) has_sent_greeting = SSL_write(peer_.get(), "hi", 2) == 2;
    ASSERT_EQ(read_stream(2, 100), "hi");
  }

  std::string read_stream(size_t size, size_t buffer_size) {
    std::string text;
    for (std::string buffer(buffer_size, '\0'); text.size() < size;)
      text.append(buffer, 0, stream_->read_some(std::as_writable_bytes(std::span(buffer))));
    return text;
  }

  std::string read_peer(size_t size) {
    std::string text(size, '\0');
    for (size_t offset = 0; offset < size;) {
      const int result = SSL_read(peer_.get(), &text[offset], static_cast<int>(size - offset));
      if (result <= 0 && SSL_get_error(peer_.get(), result) != SSL_ERROR_WANT_READ) return take_tls_error();
      offset += std::max(result, 0);
    }
    return text;
  }

  const TestCredentials credentials_;
  const TlsContext context_ = create_tls_context(credentials_.get_files());
  const std::unique_ptr<SSL, decltype(&SSL_free)> peer_{SSL_new(context_.get()), SSL_free};
  asio::io_context io_context_;
  asio::ip::tcp::socket peer_socket_{io_context_};
  std::optional<Stream> stream_;
};
INSTANTIATE_TEST_SUITE_P(, OpenSslPeerTest, testing::Values(Role::kInitiator, Role::kAcceptor));

TEST_P(OpenSslPeerTest, ExchangesDataOfAllSizesAcrossPaddingAndKeyUpdates) {
  connect_stream();
  size_t round = 0;
  for (const size_t size : {1, 15, 16, 17, 600, 16'383, 16'384, 16'385, 40'000}) {
    for (const size_t buffer_size : {7, 16'384, 16'645, 65'536}) {
      const std::string text = make_random_bytes(size) + '\0';
      SSL_set_block_padding(peer_.get(), ++round % 2 == 0 ? 0 : 256);
      if (round % 3 == 0) SSL_key_update(peer_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
      ASSERT_EQ(SSL_write(peer_.get(), text.data(), text.size()), text.size());
      ASSERT_EQ(read_stream(text.size(), buffer_size), text);
      ASSERT_EQ(stream_->write_some(as_byte_span(text)), text.size());
      ASSERT_EQ(read_peer(text.size()), text);
    }
  }
}

TEST_P(OpenSslPeerTest, ReportsAnAlert) {
  connect_stream();
  SSL_shutdown(peer_.get());
  EXPECT_THROW(read_stream(1, 100), ConnectionError);
}

TEST_P(OpenSslPeerTest, FollowsTheKeyUpdatesOfTheSender) {
  BIO* const peer_input = BIO_new(BIO_s_mem());
  BIO* const peer_output = BIO_new(BIO_s_mem());
  SSL_set_bio(peer_.get(), peer_input, peer_output);
  TlsHandshake handshake(*context_, GetParam());
  for (bool is_complete = false; !is_complete;) {
    SSL_do_handshake(peer_.get());
    std::string input(BIO_ctrl_pending(peer_output), '\0');
    BIO_read(peer_output, input.data(), input.size());
    std::string output;
    is_complete = handshake.process_input(as_byte_span(input), output);
    BIO_write(peer_input, output.data(), output.size());
  }
  TlsRecordCipher sender(handshake.get_sending_secret(), /*records_per_key=*/2);
  for (const bool has_key_update : {false, false, true, false, true}) {
    const std::string records = encrypt_text(sender, "value");
    EXPECT_EQ(TlsRecordCipher::find_record_size(as_byte_span(records)) < records.size(), has_key_update);
    BIO_write(peer_input, records.data(), records.size());
    EXPECT_EQ(read_peer(5), "value");
  }
}

}  // namespace
}  // namespace coblob::transport
