#!/usr/bin/env python3
"""A file:// store whose network file system hangs raises no warning, and keeps a restarted archive from starting.

Needs root and /dev/fuse. In a private mount namespace, a FUSE mount without a server stands in for a hard NFS mount whose server is down.
"""
import ctypes

from backup_common import *

CLONE_NEWNS, MS_REC, MS_PRIVATE, MNT_DETACH = 0x20000, 0x4000, 0x40000, 2
libc = ctypes.CDLL(None, use_errno=True)


def check_call(name, result):
    if result != 0:
        raise SetupError(f"{name}: {os.strerror(ctypes.get_errno())}")


def run_scenario(network, is_control):
    check_call("unshare", libc.unshare(CLONE_NEWNS))
    check_call("mount", libc.mount(b"none", b"/", None, MS_REC | MS_PRIVATE, None))
    network.start(["store-a", "store-b"], *SHORT_INTERVALS)
    network.start_command("load", "--rate", 20, "--duration", "10m")
    time.sleep(6)
    network.run("localnet", "fault", "stop", "--archives", 0)
    mount_point, device = network.get_path("store-b").encode(), open("/dev/fuse", "r+b", buffering=0)
    check_call("mount", libc.mount(b"hung", mount_point, b"fuse", 0, f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0".encode()))
    network.cleanups += [device.close, lambda: libc.umount2(mount_point, MNT_DETACH)]
    if is_control:
        device.close()  # Each access now fails at once with ENOTCONN.
    network.run("localnet", "fault", "start", "--archives", 0, "--timeout", "5s", check=False, timeout=20)
    deadline = time.time() + 75  # The request timeout of a store is 30 s.
    while not (has_warning := "history_store" in (status := network.run("status", check=False).stdout)) and time.time() < deadline:
        time.sleep(3)
    while network.get_readiness("archive-0")[0] != 200 and time.time() < deadline:
        time.sleep(1)
    print(status[:2500])
    is_ready = network.get_readiness("archive-0")[0] == 200
    log("readiness:", network.get_readiness("archive-0"))
    return not has_warning or not is_ready, (
        f"expected the warning history_store on archive-1 and a ready archive-0 within 75 s, got warning={has_warning} and ready={is_ready}")


run_main(run_scenario)
