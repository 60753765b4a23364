// Lets Rust that was compiled for bionic, Android's C library, run on glibc for 64-bit ARM.
// It is for tests under QEMU, and must never be shipped.
//
// The linker sends each call of NAME to __wrap_NAME, and each call of __real_NAME to glibc.

#define _GNU_SOURCE
#include <errno.h>
#include <signal.h>
#include <stdint.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int *__errno(void) { return &errno; }

// No system property is set.
int __system_property_get(const char *name, char *value) {
    value[0] = '\0';
    return 0;
}

// bionic's returns a code, and glibc's a string.
int __xpg_strerror_r(int error, char *buffer, size_t len);
int __wrap_strerror_r(int error, char *buffer, size_t len) { return __xpg_strerror_r(error, buffer, len); }

// C code is compiled with glibc's headers, and asks for none of these numbers.
long __real_sysconf(int name);
long __wrap_sysconf(int name) {
    switch (name) {
    case 39:
    case 40:
        return __real_sysconf(_SC_PAGESIZE);
    case 96:
        return __real_sysconf(_SC_NPROCESSORS_CONF);
    case 97:
        return __real_sysconf(_SC_NPROCESSORS_ONLN);
    default:
        return __real_sysconf(name);
    }
}

// bionic's set of signals is the kernel's 8 bytes, where glibc's has 128.
typedef uint64_t bionic_sigset;

int __wrap_sigemptyset(bionic_sigset *set) {
    *set = 0;
    return 0;
}

int __wrap_sigaddset(bionic_sigset *set, int signal) {
    *set |= UINT64_C(1) << (signal - 1);
    return 0;
}

int __wrap_pthread_sigmask(int how, const bionic_sigset *set, bionic_sigset *old) {
    return syscall(SYS_rt_sigprocmask, how, set, old, sizeof *set) == 0 ? 0 : errno;
}

struct bionic_sigaction {
    int flags;
    sighandler_t handler;
    bionic_sigset mask;
    void (*restorer)(void);
};

int __real_sigaction(int signal, const struct sigaction *action, struct sigaction *old);
int __wrap_sigaction(int signal, const struct bionic_sigaction *action, struct bionic_sigaction *old) {
    struct sigaction wanted = {0}, previous = {0};
    if (action) {
        wanted.sa_flags = action->flags;
        wanted.sa_handler = action->handler;
        memcpy(&wanted.sa_mask, &action->mask, sizeof action->mask);
    }
    int outcome = __real_sigaction(signal, action ? &wanted : NULL, &previous);
    if (old) {
        *old = (struct bionic_sigaction){.flags = previous.sa_flags, .handler = previous.sa_handler};
        memcpy(&old->mask, &previous.sa_mask, sizeof old->mask);
    }
    return outcome;
}
