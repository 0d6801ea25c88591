#!/usr/bin/env python3
"""After a slash is appended to a file:// URL, a store without its mount counts as a copy again. --control keeps the URLs.

A rename stands for mount and umount.
"""
from known_common import *


def run_scenario(network, is_control):
    def restart_archives(current_name, next_name):
        network.apply_fault("stop", "--archives", "0,1")
        for name in ARCHIVES:
            os.rename(network.get_path(name, "mnt"), network.get_path(name, current_name))
            os.rename(network.get_path(name, next_name), network.get_path(name, "mnt"))
            network.set_option(name, "store_urls", ["file://" + network.get_path(store, "mnt/history") + ("" if is_control else "/") for store in ARCHIVES])
        network.apply_fault("start", "--archives", "0,1", check=False)
        network.becomes_ready(5)

    for name in ARCHIVES:
        os.makedirs(network.get_path(name, "mnt", "history"))
        os.makedirs(network.get_path(name, "local-disk"))
    network.start([f"{name}/mnt/history" for name in ARCHIVES], "--partitions", 1, "--history-cache-size", "64KiB", *SHORT_INTERVALS, *SMALL_SEGMENTS)
    network.send_payment(3, 4, 1)
    time.sleep(3)
    restart_archives("volume", "local-disk")
    payment = network.send_payment(1, 2, 250)
    if not network.wait_for_pruning(VALIDATORS + ARCHIVES, payment["batch_height"], 30):
        return False, "expected no pruning without the mounts, got none"
    return True, f"expected no pruning without the mounts, got batch {payment['batch_height']} deleted by every validator and archive"


run_main(run_scenario)
