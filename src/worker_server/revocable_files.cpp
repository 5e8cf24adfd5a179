#include "worker_server/revocable_files.h"

#include "ipc/memory_file.h"

namespace coblob::worker_server {
namespace {

constexpr std::chrono::seconds kProgressTimeout{1};

}  // namespace

// The worker may still read the files, as after a shutdown.
RevocableFiles::~RevocableFiles() {
  if (!files_.empty()) copy_pool_.release_object(std::make_shared<std::vector<File>>(std::move(files_)));
}

void RevocableFiles::add_file(FileDescriptor file, uint64_t size, mirror::MemoryReservation reservation) {
  files_.push_back({std::move(reservation), std::move(file)});
  last_file_size_ = size;
  start_timer();
}

bool RevocableFiles::has_unstarted_file() const {
  return !files_.empty() && ipc::get_file_size(files_.back().descriptor.get()) == last_file_size_;
}

uint64_t RevocableFiles::remove_empty_files() {
  uint64_t total_size = 0;
  std::erase_if(files_, [&total_size](const File& file) {
    const uint64_t size = ipc::get_file_size(file.descriptor.get());
    total_size += size;
    return size == 0;
  });
  return total_size;
}

void RevocableFiles::start_timer() {
  const uint64_t total_size = remove_empty_files();
  if (files_.empty()) return;
  timer_.expires_after(kProgressTimeout);
  timer_.async_wait(lifetime_.guard([this, total_size](std::error_code error) {
    if (!error) remove_empty_files() == total_size ? revoke_files() : start_timer();
  }));
}

void RevocableFiles::revoke_files() {
  const auto truncate_and_close = [](File* file) {
    ipc::shrink_file(file->descriptor.get(), 0);
    delete file;
  };
  for (File& file : std::exchange(files_, {}))
    copy_pool_.release_object(std::shared_ptr<File>(new File(std::move(file)), truncate_and_close));
}

}  // namespace coblob::worker_server
