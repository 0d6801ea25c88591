// Usage: bad_sector FILE OFFSET COMMAND...
// Executes COMMAND. Its reads of the 4 KiB block at OFFSET of FILE's current inode fail with EIO.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <signal.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int overlaps_bad_block(const struct seccomp_notif *call, const struct stat *target, long long block_offset) {
    char path[64];
    struct stat file;
    sprintf(path, "/proc/%d/fd/%d", call->pid, (int)call->data.args[0]);
    if (stat(path, &file) || file.st_ino != target->st_ino || file.st_dev != target->st_dev) return 0;
    long long offset = call->data.args[3];
    if (call->data.nr == SYS_read) {
        sprintf(path, "/proc/%d/fdinfo/%d", call->pid, (int)call->data.args[0]);
        FILE *information = fopen(path, "r");
        if (!information || fscanf(information, "pos: %lld", &offset) != 1) exit(2);
        fclose(information);
    }
    return offset < block_offset + 4096 && offset + (long long)call->data.args[2] > block_offset;
}

int main(int argument_count, char **arguments) {
    struct stat target;
    // The open descriptor keeps a new file from reusing the inode number.
    if (argument_count < 4 || fstat(open(arguments[1], O_PATH), &target)) return 2;
    volatile int *listener = mmap(NULL, sizeof(int), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (syscall(SYS_clone, CLONE_FILES | SIGCHLD, 0, 0, 0, 0) == 0) {
        prctl(PR_SET_PDEATHSIG, SIGKILL);
        while (!*listener) usleep(1000);
        for (;;) {
            struct seccomp_notif call = {0};
            if (ioctl(*listener, SECCOMP_IOCTL_NOTIF_RECV, &call)) continue;
            struct seccomp_notif_resp response = {.id = call.id};
            if (overlaps_bad_block(&call, &target, atoll(arguments[2]) & ~4095LL)) response.error = -EIO;
            else response.flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE;
            ioctl(*listener, SECCOMP_IOCTL_NOTIF_SEND, &response);
        }
    }
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_read, 2, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_pread64, 1, 0),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
    };
    struct sock_fprog program = {sizeof filter / sizeof *filter, filter};
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    if ((*listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &program)) < 0) return 2;
    execv(arguments[3], arguments + 3);
    return 2;
}
