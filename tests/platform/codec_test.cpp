#include "base/codec.h"

#include <gtest/gtest.h>

#include "base/operations.h"

namespace coblob {
namespace {

using namespace std::string_literals;

struct OldItem {
  uint8_t size = 0;
};

struct NewItem {
  uint8_t size = 0;
  Since<7, uint8_t> weight{9};
};

template <typename Item>
struct ItemList {
  static constexpr uint8_t kTypeId = 40;

  std::vector<Item> items;
  uint8_t checksum = 0;
};

struct AddedMessage {
  static constexpr uint8_t kTypeId = 41;
  static constexpr EncodingVersion kFirstVersion = 7;

  uint8_t number = 0;
};

using OldMessage = std::variant<ItemList<OldItem>>;
using NewMessage = std::variant<AddedMessage, ItemList<NewItem>>;

NewMessage make_new_message() { return ItemList<NewItem>{{{1, {2}}}, 3}; }

TEST(CodecTest, EncodesTheTypeIdAndTheVersionBeforeTheFields) {
  EXPECT_EQ(encode_object(make_new_message(), 7), "\x28\7\1\0\0\0\1\2\3"s);
  EXPECT_EQ(encode_object(std::variant<uint16_t, uint8_t>(uint8_t{5}), 7), "\1\5"s);
}

TEST(CodecTest, OldReleaseDecodesWhatANewOneEncodesAtTheOldVersion) {
  const auto message = decode_object<OldMessage>(as_byte_span(encode_object(make_new_message(), 6)));
  ASSERT_TRUE(message);
  EXPECT_EQ(std::get<0>(*message).items.at(0).size, 1);
  EXPECT_EQ(std::get<0>(*message).checksum, 3);
}

TEST(CodecTest, AddedFieldHasItsDefaultInAnOldEncoding) {
  const OldMessage old_message = ItemList<OldItem>{{{1}}, 3};
  const auto message = decode_object<NewMessage>(as_byte_span(encode_object(old_message, 6)));
  ASSERT_TRUE(message);
  EXPECT_EQ(std::get<1>(*message).items.at(0).weight.value, 9);
  EXPECT_EQ(std::get<1>(*message).checksum, 3);
}

TEST(CodecTest, AddedFieldIsDecodedFromItsFirstVersionOn) {
  for (const EncodingVersion version : {7, 8}) {
    const auto message = decode_object<NewMessage>(as_byte_span(encode_object(make_new_message(), version)));
    ASSERT_TRUE(message);
    EXPECT_EQ(std::get<1>(*message).items.at(0).weight.value, 2);
  }
}

TEST(CodecTest, ObjectWithoutATypeIdNeedsItsVersionFromTheCaller) {
  const NewItem item{1, {2}};
  EXPECT_EQ(encode_object(item), "\1");
  const std::string bytes = encode_object(item, 7);
  EXPECT_EQ(decode_object<NewItem>(as_byte_span(bytes), 7).value().weight.value, 2);
  EXPECT_FALSE(decode_object<NewItem>(as_byte_span(bytes), 6));
}

TEST(CodecTest, RejectsAVersionBelowThatOfTheTypeOrAboveTheLimit) {
  HeapAllocator allocator;
  const auto is_accepted = [&](EncodingVersion version, EncodingVersion max_version) {
    const std::string bytes = encode_object(NewMessage(AddedMessage()), version);
    return decode_object<NewMessage>(as_byte_span(bytes), allocator, kDefaultEncodingVersion, max_version).has_value();
  };
  EXPECT_TRUE(is_accepted(7, 7));
  EXPECT_FALSE(is_accepted(6, 7));
  EXPECT_FALSE(is_accepted(8, 7));
}

TEST(CodecTest, OlderVersionGetsAStatusThatItKnows) {
  const WriteOutcome outcome{Status::kQuotaExceeded};
  EXPECT_EQ(decode_object<Status>(as_byte_span(encode_object(outcome.status, 5))), Status::kOutOfMemory);
  EXPECT_EQ(decode_object<WriteOutcome>(as_byte_span(encode_object(outcome, 5))).value().status, Status::kOutOfMemory);
  EXPECT_EQ(decode_object<Status>(as_byte_span(encode_object(outcome.status, 6))), Status::kQuotaExceeded);
}

TEST(CodecTest, RejectsAnUnknownTypeId) {
  EXPECT_FALSE(decode_object<OldMessage>(as_byte_span(encode_object(NewMessage(AddedMessage()), 7))));
}

}  // namespace
}  // namespace coblob
