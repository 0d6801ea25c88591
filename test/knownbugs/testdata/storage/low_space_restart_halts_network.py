#!/usr/bin/env python3
"""Validators that restart with little free space while one archive is down stop voting, although no write has failed.

Usage: low_space_restart_halts_network.py BINARY [--control]. Needs root, to mount a tmpfs. --control omits the restarts.
"""
from cairn_harness import *

DISK_MIB = 160


def run_test(network, is_control):
    network.create("--chains", 100, "--partitions", 1, "--archives", 2, "--checkpoint-interval", "2s", "--savepoint-interval", "1s")
    victims = network.nodes[:2]
    for node in victims:
        network.mount_directory(node.data, "-t", "tmpfs", "-o", f"size={DISK_MIB}m", "tmpfs")
    network.start_nodes()
    network.nodes[5].stop(signal.SIGTERM)
    network.run_command("load", "--rate", 20, "--duration", "20s")
    for node in [] if is_control else victims:
        node.stop(signal.SIGTERM)
        node.start()
        print(node.name, "ready:", wait_until(node.is_ready, 6), node.read_log()[-1500:], flush=True)
    payment = network.run_command("pay", "--from", 1, "--to", 2, "--amount", 1, "--timeout", "12s", check=False)
    return payment.returncode != 0, (f"expected a credited payment with {shutil.disk_usage(victims[0].data).free >> 20} of {DISK_MIB} MiB free, got pay exit status "
                                     f"{payment.returncode} and /readyz {send_request(victims[0].admin, '/readyz')}")


run_scenario(run_test)
