#!/usr/bin/env python3
"""A validator whose store does not complete writes must queue bounded data, within memory_limit.

Usage: hung_store_exceeds_memory_limit.py BINARY [--control]
The store of one validator is a loop-mounted ext4, which fsfreeze blocks. Owners overwrite one record per chain,
so the state does not grow. --control omits the freeze. Needs root.
"""
from cairn_harness import *

CHAIN_COUNT, RECORD_BYTES, ROUND_COUNT, MEMORY_LIMIT_MIB = 200, 60_000, 45, 256


def read_peak_memory_mib(node):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1]) // 1024


def run_test(network, is_control):
    network.create("--chains", CHAIN_COUNT, "--partitions", 1, "--prune", "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB",
                   "--checkpoint-interval", "1s", "--savepoint-interval", "1s")
    node, store = network.nodes[0], network.nodes[0].data / "store"
    subprocess.run(["mkfs.ext4", "-q", network.root / "store.img", "2G"], check=True, stdout=subprocess.DEVNULL)
    network.mount_directory(store, "-o", "loop", network.root / "store.img")
    network.start_nodes()
    try:
        if not is_control:
            subprocess.run(["fsfreeze", "--freeze", store], check=True)
        for round_index in range(ROUND_COUNT):
            deadline = time.monotonic() + 1
            for first_chain in range(0, CHAIN_COUNT, 25):
                operations = [network.sign_set_record(chain, b"key", os.urandom(RECORD_BYTES)) for chain in range(first_chain, first_chain + 25)]
                if not all(result and result["status"] == "STATUS_SENT" for result in network.submit_operations(operations, network.nodes[1:], 30)):
                    raise SetupError(f"a record write of round {round_index} was not certified")
            time.sleep(max(0, deadline - time.monotonic()))
            peaks = [read_peak_memory_mib(each) for each in network.nodes]
            if round_index % 5 == 4:
                print(f"round {round_index}: peak RSS {peaks} MiB; /readyz {send_request(node.admin, '/readyz', timeout_seconds=2)}"[:250], flush=True)
        print(network.run_command("status", "--check", check=False).stdout[-1200:])
    finally:
        if not is_control:
            subprocess.run(["fsfreeze", "--unfreeze", store])
    return peaks[0] > 1.5 * max(MEMORY_LIMIT_MIB, *peaks[1:]), f"expected a peak RSS near {MEMORY_LIMIT_MIB} MiB, got {peaks[0]} MiB; the other validators had {peaks[1:]}"


run_scenario(run_test)
