// What one request costs the thread that sends it and reads its echo: by plain calls or in one
// io_uring batch, and over TCP or UDP. Usage: transports tcp|udp plain|uring SOCKETS BYTES
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <linux/io_uring.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static int near[64], ep, ring, bytes;
static char buffer[64][2048], *rings;
static struct io_uring_params params = {.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN};
static struct io_uring_sqe *entries;

static void *echo(void *unused) {
  for (char data[2048];;) {
    struct epoll_event events[64];
    for (int i = 0, n = epoll_wait(ep, events, 64, -1); i < n; i++)
      send(events[i].data.fd, data, recv(events[i].data.fd, data, sizeof data, 0), 0);
  }
  return unused;
}

static void batch(int op, int count) {
  unsigned *tail = (void *)(rings + params.sq_off.tail), *array = (void *)(rings + params.sq_off.array);
  for (int i = 0; i < count; i++, ++*tail) {
    entries[i] = (struct io_uring_sqe){.opcode = op, .fd = near[i], .addr = (long)buffer[i], .len = bytes};
    array[*tail % 64] = i;
  }
  if (syscall(SYS_io_uring_enter, ring, count, count, IORING_ENTER_GETEVENTS, 0, 0) != count) abort();
  *(unsigned *)(rings + params.cq_off.head) += count;
}

static double cpu_us(void) {
  struct timespec t;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
  return t.tv_sec * 1e6 + t.tv_nsec / 1e3;
}

int main(int argc, char **argv) {
  int is_tcp = !strcmp(argv[1], "tcp"), is_uring = !strcmp(argv[2], "uring"), count = atoi(argv[3]);
  bytes = atoi(argv[4]), ep = epoll_create1(0);
  for (int i = 0; i < count; i++) {
    int type = is_tcp ? SOCK_STREAM : SOCK_DGRAM, far = socket(AF_INET, type, 0);
    struct sockaddr_in at = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t len = sizeof at;
    bind(far, (void *)&at, len), getsockname(far, (void *)&at, &len), listen(far, 1);
    connect(near[i] = socket(AF_INET, type, 0), (void *)&at, len);
    if (is_tcp) far = accept(far, 0, 0);
    else getsockname(near[i], (void *)&at, &len), connect(far, (void *)&at, len);
    for (int end = 0; end < 2; end++) setsockopt(end ? far : near[i], IPPROTO_TCP, TCP_NODELAY, &(int){1}, 4);
    epoll_ctl(ep, EPOLL_CTL_ADD, far, &(struct epoll_event){EPOLLIN, {.fd = far}});
  }
  pthread_create(&(pthread_t){0}, 0, echo, 0);
  ring = syscall(SYS_io_uring_setup, 64, &params);
  rings = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
  entries = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
  double sending = 0, reading = 0;
  int rounds = 2000;
  for (int round = 0; round < rounds; round++) {
    double start = cpu_us();
    if (is_uring) batch(IORING_OP_SEND, count);
    else for (int i = 0; i < count; i++) send(near[i], buffer[i], bytes, 0);
    sending += cpu_us() - start;
    usleep(600);
    start = cpu_us();
    if (is_uring) batch(IORING_OP_RECV, count);
    else for (int i = 0; i < count; i++) recv(near[i], buffer[i], bytes, 0);
    reading += cpu_us() - start;
  }
  printf("%s %s %d x %d B: send %.2f us, recv %.2f us\n", argv[1], argv[2], count, bytes, sending / rounds / count, reading / rounds / count);
}
