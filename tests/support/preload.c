// An LD_PRELOAD library that injects faults into one process. preload.py builds it and describes its variables.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

typedef int ReadClockFunction(clockid_t, struct timespec*);
typedef int CreateThreadFunction(pthread_t*, const pthread_attr_t*, void* (*)(void*), void*);

static ReadClockFunction* real_clock_gettime;
static time_t wall_clock_offset;

// A library's constructor can call clock_gettime before this one has run.
__attribute__((constructor)) static void initialize_clock(void) {
  const char* offset = getenv("COBLOB_TEST_WALL_CLOCK_OFFSET");
  wall_clock_offset = offset != NULL ? strtoll(offset, NULL, 10) : 0;
  real_clock_gettime = (ReadClockFunction*)dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  if (real_clock_gettime == NULL) initialize_clock();
  const int result = real_clock_gettime(clock, time);
  if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) time->tv_sec += wall_clock_offset;
  return result;
}

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*routine)(void*), void* argument) {
  const char* path = getenv("COBLOB_TEST_THREAD_FAILURE_FILE");
  const int descriptor = path != NULL ? open(path, O_WRONLY | O_APPEND | O_CLOEXEC) : -1;
  if (descriptor >= 0) {
    dprintf(descriptor, "%d\n", getpid());
    close(descriptor);
    return EAGAIN;
  }
  return ((CreateThreadFunction*)dlsym(RTLD_NEXT, "pthread_create"))(thread, attributes, routine, argument);
}

int fdatasync(int descriptor) {
  const char* stall_path = getenv("COBLOB_TEST_SYNC_STALL_FILE");
  while (stall_path != NULL && access(stall_path, F_OK) == 0) usleep(10000);
  const char* failure_path = getenv("COBLOB_TEST_SYNC_FAILURE_FILE");
  if (failure_path != NULL && access(failure_path, F_OK) == 0) {
    errno = EIO;
    return -1;
  }
  return ((__typeof__(&fdatasync))dlsym(RTLD_NEXT, "fdatasync"))(descriptor);
}

static void stall_other_thread(void) {
  const char* stall_path = getenv("COBLOB_TEST_FILE_STALL_FILE");
  while (stall_path != NULL && gettid() != getpid() && access(stall_path, F_OK) == 0) usleep(10000);
}

int posix_fadvise(int descriptor, off_t offset, off_t size, int advice) {
  stall_other_thread();
  return ((__typeof__(&posix_fadvise))dlsym(RTLD_NEXT, "posix_fadvise"))(descriptor, offset, size, advice);
}

size_t fwrite(const void* data, size_t size, size_t count, FILE* stream) {
  if (size * count >= 100000) stall_other_thread();
  return ((__typeof__(&fwrite))dlsym(RTLD_NEXT, "fwrite"))(data, size, count, stream);
}

int setsockopt(int descriptor, int level, int name, const void* value, socklen_t size) {
  const int is_timeout =
      (level == IPPROTO_TCP && name == TCP_USER_TIMEOUT) || (level == SOL_SOCKET && name == SO_KEEPALIVE);
  if (is_timeout && getenv("COBLOB_TEST_NO_TCP_TIMEOUT") != NULL) return 0;
  return ((__typeof__(&setsockopt))dlsym(RTLD_NEXT, "setsockopt"))(descriptor, level, name, value, size);
}

int getsockopt(int descriptor, int level, int name, void* value, socklen_t* size) {
  const int result = ((__typeof__(&getsockopt))dlsym(RTLD_NEXT, "getsockopt"))(descriptor, level, name, value, size);
  if (result == 0 && level == IPPROTO_TCP && name == TCP_INFO && getenv("COBLOB_TEST_NO_TCP_TIMEOUT") != NULL) {
    struct tcp_info* info = value;
    info->tcpi_unacked = info->tcpi_probes = 0;
  }
  return result;
}

int getaddrinfo(const char* host, const char* service, const struct addrinfo* hints, struct addrinfo** result) {
  const char* blocked_host = getenv("COBLOB_TEST_UNRESOLVED_HOST");
  while (host != NULL && blocked_host != NULL && strcmp(host, blocked_host) == 0) {
    dprintf(STDERR_FILENO, "blocked lookup of %s\n", host);
    pause();
  }
  const char* slow_host = getenv("COBLOB_TEST_SLOW_HOST");
  if (host != NULL && slow_host != NULL && strcmp(host, slow_host) == 0) {
    sleep(5);
    host = getenv("COBLOB_TEST_SLOW_HOST_ADDRESS");
  }
  return ((__typeof__(&getaddrinfo))dlsym(RTLD_NEXT, "getaddrinfo"))(host, service, hints, result);
}
