// Preloaded into a node, this steps and slews the clocks for that process alone.
//
// A step moves the wall clock. A slew moves it and CLOCK_MONOTONIC, and leaves CLOCK_MONOTONIC_RAW
// alone. The kernel keeps the true time, so each time that crosses into or out of the kernel is
// converted: receive timestamps, absolute timeouts, and the deadline in a fence's mark.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

#define SECOND 1000000000
#define MILLION 1000000
// A mark is a tag, and the low bits of its deadline in ticks of CLOCK_MONOTONIC.
#define MARK_TAG 0xb7u
#define MARK_TICK_BITS 24
#define MARK_TICK_SHIFT 16

// The clocks' error from a true wall-clock time on. This is `Change` in node_clock.rs.
struct change {
    int64_t at_ns, step_ns, slew_ns, slew_ppm;
};

// The file that PLANT_CLOCK names. The first change is at time 0.
static const volatile struct {
    int64_t count;
    struct change changes[];
} *file;
// The true wall-clock time at which CLOCK_MONOTONIC was 0.
static int64_t boot_ns;

#define TRUE(name)                                       \
    ({                                                   \
        static __typeof__(name) *found;                  \
        if (!found) found = dlsym(RTLD_NEXT, #name);     \
        found;                                           \
    })

static int64_t to_ns(struct timespec time) { return (int64_t)time.tv_sec * SECOND + time.tv_nsec; }

static struct timespec from_ns(int64_t ns) {
    return (struct timespec){.tv_sec = ns / SECOND, .tv_nsec = ns % SECOND};
}

static int64_t true_ns(clockid_t clock) {
    struct timespec now;
    TRUE(clock_gettime)(clock, &now);
    return to_ns(now);
}

__attribute__((constructor)) static void start(void) {
    struct stat status;
    int descriptor = open(getenv("PLANT_CLOCK"), O_RDONLY);
    if (fstat(descriptor, &status)) abort();
    file = mmap(NULL, status.st_size, PROT_READ, MAP_SHARED, descriptor, 0);
    if (file == MAP_FAILED) abort();
    close(descriptor);
    boot_ns = true_ns(CLOCK_REALTIME) - true_ns(CLOCK_MONOTONIC);
}

static struct change error_at(int64_t wall_ns) {
    int64_t latest = __atomic_load_n(&file->count, __ATOMIC_ACQUIRE) - 1;
    while (latest > 0 && file->changes[latest].at_ns > wall_ns) latest--;
    struct change error = file->changes[latest];
    error.slew_ns += (wall_ns - error.at_ns) * error.slew_ppm / MILLION;
    return error;
}

static void to_node_wall(struct timespec *time) {
    struct change error = error_at(to_ns(*time));
    *time = from_ns(to_ns(*time) + error.slew_ns + error.step_ns);
}

static int64_t to_node_monotonic(int64_t ns) { return ns + error_at(boot_ns + ns).slew_ns; }

// When the node's CLOCK_MONOTONIC will show `node_ns`, if it keeps its rate.
static int64_t to_true_monotonic(int64_t node_ns) {
    int64_t now_ns = true_ns(CLOCK_MONOTONIC);
    struct change error = error_at(boot_ns + now_ns);
    double ahead_ns = (double)(node_ns - now_ns - error.slew_ns);
    int64_t ns = now_ns + (int64_t)(ahead_ns * MILLION / (double)(MILLION + error.slew_ppm));
    return ns > 0 ? ns : 1;
}

static struct timespec to_true_timeout(struct timespec time) {
    int is_never = time.tv_sec > INT32_MAX || to_ns(time) == 0;
    return is_never ? time : from_ns(to_true_monotonic(to_ns(time)));
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = TRUE(clock_gettime)(clock, time);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) to_node_wall(time);
    if (clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE || clock == CLOCK_BOOTTIME) {
        *time = from_ns(to_node_monotonic(to_ns(*time)));
    }
    return result;
}

static void shift_timestamps(struct msghdr *message) {
    for (struct cmsghdr *part = CMSG_FIRSTHDR(message); part; part = CMSG_NXTHDR(message, part)) {
        if (part->cmsg_level == SOL_SOCKET && part->cmsg_type == SCM_TIMESTAMPNS) {
            to_node_wall((struct timespec *)CMSG_DATA(part));
        }
    }
}

ssize_t recvmsg(int socket, struct msghdr *message, int flags) {
    ssize_t result = TRUE(recvmsg)(socket, message, flags);
    if (result >= 0) shift_timestamps(message);
    return result;
}

int recvmmsg(int socket, struct mmsghdr *all, unsigned len, int flags, struct timespec *timeout) {
    int result = TRUE(recvmmsg)(socket, all, len, flags, timeout);
    for (int each = 0; each < result; each++) shift_timestamps(&all[each].msg_hdr);
    return result;
}

int timerfd_settime(int timer, int flags, const struct itimerspec *new, struct itimerspec *old) {
    struct itimerspec setting = *new;
    if (flags & TFD_TIMER_ABSTIME) setting.it_value = to_true_timeout(setting.it_value);
    return TRUE(timerfd_settime)(timer, flags, &setting, old);
}

// Rust's locks and channels wait in a futex until a time on CLOCK_MONOTONIC.
long syscall(long number, ...) {
    long words[6];
    va_list list;
    va_start(list, number);
    for (int each = 0; each < 6; each++) words[each] = va_arg(list, long);
    va_end(list);
    struct timespec timeout;
    if (number == SYS_futex && ((int)words[1] & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET && words[3]) {
        timeout = to_true_timeout(*(const struct timespec *)words[3]);
        words[3] = (long)&timeout;
    }
    return TRUE(syscall)(number, words[0], words[1], words[2], words[3], words[4], words[5]);
}

static uint32_t to_true_mark(uint32_t mark) {
    if (mark >> MARK_TICK_BITS != MARK_TAG) return mark;
    const int spare_bits = 32 - MARK_TICK_BITS;
    int64_t now_ticks = to_node_monotonic(true_ns(CLOCK_MONOTONIC)) >> MARK_TICK_SHIFT;
    int32_t ahead_ticks = (int32_t)((mark - (uint32_t)now_ticks) << spare_bits) >> spare_bits;
    int64_t ticks = to_true_monotonic((now_ticks + ahead_ticks) << MARK_TICK_SHIFT) >> MARK_TICK_SHIFT;
    return MARK_TAG << MARK_TICK_BITS | (uint32_t)ticks << spare_bits >> spare_bits;
}

int setsockopt(int socket, int level, int name, const void *value, socklen_t len) {
    uint32_t mark;
    if (level == SOL_SOCKET && name == SO_MARK) {
        mark = to_true_mark(*(const uint32_t *)value);
        value = &mark;
    }
    return TRUE(setsockopt)(socket, level, name, value, len);
}

ssize_t sendmsg(int socket, const struct msghdr *message, int flags) {
    if (!message->msg_controllen) return TRUE(sendmsg)(socket, message, flags);
    _Alignas(struct cmsghdr) char control[message->msg_controllen];
    struct msghdr copy = *message;
    copy.msg_control = memcpy(control, message->msg_control, sizeof control);
    for (struct cmsghdr *part = CMSG_FIRSTHDR(&copy); part; part = CMSG_NXTHDR(&copy, part)) {
        if (part->cmsg_level == SOL_SOCKET && part->cmsg_type == SO_MARK) {
            uint32_t *mark = (uint32_t *)CMSG_DATA(part);
            *mark = to_true_mark(*mark);
        }
    }
    return TRUE(sendmsg)(socket, &copy, flags);
}
