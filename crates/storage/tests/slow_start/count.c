// Preloaded into a test's child, this counts the syncs in a row that each thread has waited for, without any clock. A new
// thread begins with its creator's count, and a join takes the larger of the two.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

struct thread {
    void *(*run)(void *);
    void *argument, *result;
    int count;
};

static __thread int count;

int fsync(int fd) {
    count++;
    return syscall(SYS_fsync, fd);
}

int fdatasync(int fd) {
    count++;
    return syscall(SYS_fdatasync, fd);
}

// The test asks for the count in this way, since it has no unsafe code.
pid_t getppid(void) { return count; }

static void *run_counted(void *data) {
    struct thread *thread = data;
    count = thread->count;
    thread->result = thread->run(thread->argument);
    thread->count = count;
    return thread;
}

int pthread_create(pthread_t *id, const pthread_attr_t *attributes, void *(*run)(void *), void *argument) {
    __typeof__(pthread_create) *create = dlsym(RTLD_NEXT, "pthread_create");
    struct thread *thread = malloc(sizeof *thread);
    *thread = (struct thread){.run = run, .argument = argument, .count = count};
    return create(id, attributes, run_counted, thread);
}

int pthread_join(pthread_t id, void **result) {
    __typeof__(pthread_join) *join = dlsym(RTLD_NEXT, "pthread_join");
    void *data;
    int error = join(id, &data);
    if (error) return error;
    struct thread *thread = data;
    if (thread->count > count) count = thread->count;
    if (result) *result = thread->result;
    free(thread);
    return 0;
}
