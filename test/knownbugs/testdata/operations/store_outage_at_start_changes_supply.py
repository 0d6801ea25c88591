#!/usr/bin/env python3
"""After every node returns to a backup, a short store outage during the archives' start must not change the supply.

Usage: store_outage_at_start_changes_supply.py BINARY [--control]. Needs minio on PATH.
The store answers every request with 503 for OUTAGE_SECONDS, from the first request for partition 1. --control omits the outage.
With FAULT=segment, the committee changes after the backup, and only the downloads of partition 1's earlier segments fail.
"""
from store_network import *

OUTAGE_SECONDS, IS_SEGMENT_FAULT = 15, os.environ.get("FAULT") == "segment"


def schedule_outage(proxy):
    deadline = None
    uploads = [path.split("?")[0] for _, method, path in proxy.requests if method == "PUT" and "partition-1/segments/" in path]
    earlier_segments = set(sorted(set(uploads))[:-2])

    def is_unavailable(method, path):
        nonlocal deadline
        is_affected = method == "GET" and path.split("?")[0] in earlier_segments if IS_SEGMENT_FAULT else "partition-1" in path
        if is_affected and deadline is None:
            deadline = time.time() + OUTAGE_SECONDS
        return deadline is not None and time.time() < deadline and (is_affected or not IS_SEGMENT_FAULT)

    proxy.is_unavailable = is_unavailable


def test_rollback(network, is_control):
    proxy = launch_with_store(network)
    network.stop_nodes(*network.listed)
    for node in network.listed:
        shutil.copytree(network.get_path(node), network.get_path("backup", node))
    network.start_nodes(*network.listed)
    network.wait_until_ready(*network.listed)
    network.run_command("load", "--rate", 30, "--duration", "6s")
    if IS_SEGMENT_FAULT:
        network.change_committee("--leader-term", "9s")
    time.sleep(4)
    network.stop_nodes(*network.listed, signal_number=signal.SIGKILL)
    print_store_end(network)
    for node in network.listed:
        shutil.rmtree(network.get_path(node))
        os.rename(network.get_path("backup", node), network.get_path(node))

    if not is_control:
        schedule_outage(proxy)
    network.start_nodes(*network.listed)
    is_ready = wait_until(lambda: network.is_ready(*VALIDATORS), 60)
    print_log_lines(network, "archive-1", "continuing the log|cannot read the end")
    if not is_ready:
        print_readiness(network, "after the start:")
        return False, "expected a conserved supply or a refusal, got a refusal"
    time.sleep(OUTAGE_SECONDS)
    print("new payments:", [network.send_payment(chain, chain + 1, timeout=4)["status"] for chain in range(1, 6)])
    audit = network.run_command("audit", "--state-only", check=False)
    violation = re.search(r"conservation: .*", audit.stderr)
    if audit.returncode != 0 and not violation:
        raise SetupError(audit.stderr[-800:])
    return bool(violation), f"expected a conserved supply or a refusal, got: {violation.group() if violation else 'a passed audit'}"


run_test(test_rollback)
