// Preloaded by run_with_stalls.py: delays one fsync or fdatasync in 200 by 0.5 s.
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_after_random_delay(long syscall_number, int descriptor) {
    if (arc4random_uniform(200) == 0) {
        usleep(500000);
    }
    return (int)syscall(syscall_number, descriptor);
}

int fsync(int descriptor) {
    return sync_after_random_delay(SYS_fsync, descriptor);
}

int fdatasync(int descriptor) {
    return sync_after_random_delay(SYS_fdatasync, descriptor);
}
