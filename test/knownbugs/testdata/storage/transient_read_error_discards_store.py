#!/usr/bin/env python3
"""One read of an intact extent that fails with EIO must not make a validator give up its store.

Usage: transient_read_error_discards_store.py BINARY [--control] [--all]
strace fails the first read of an extent during a GetRecord call. Every later read succeeds, and no file changes.
With --all, that happens on each validator at once. With --control, the read fails with EAGAIN instead.
"""
from concurrent.futures import ThreadPoolExecutor

from cairn_harness import *

LOCAL = {"routing": "ROUTING_LOCAL", "allowStale": True}


def run_test(network, is_control):
    network.create("--chains", 20, "--partitions", 1, "--state-bytes", "8MB")
    network.start_nodes()
    network.run_command("pay", "--from", 1, "--to", 2, "--amount", 5)
    key = network.nodes[1].call_method("ListRecords", {"chain": "7", "options": LOCAL})[1]["records"][0]["key"]
    nodes, tracers = network.nodes if "--all" in sys.argv else network.nodes[:1], []
    for node in nodes:
        paths = [f"--trace-path={path}" for path in node.data.glob("store/*.extent")]
        if not paths:
            raise SetupError(f"{node.name} has no extent")
        tracers.append(subprocess.Popen(
            ["strace", "-f", "-qq", "-o", node.directory / "trace", "-p", str(node.process.pid), *paths, "-e", "trace=pread64",
             "-e", f"inject=pread64:error={'EAGAIN' if is_control else 'EIO'}:when=1"]))
    network.children += tracers
    time.sleep(1)
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda node: node.call_method("GetRecord", {"chain": "7", "key": key, "options": LOCAL}), nodes))
    for tracer in tracers:
        tracer.terminate()
        tracer.wait()
    error_counts = [(node.directory / "trace").read_text().count("INJECTED") for node in nodes]
    if 0 in error_counts:
        raise SetupError(f"expected a failed read on each node, got {error_counts}")

    time.sleep(3)
    is_ready = bool(wait_until(lambda: all(node.is_ready() for node in network.nodes), 20))
    payment = network.run_command("pay", "--from", 1, "--to", 2, "--amount", 5, "--timeout", "10s", check=False)
    set_aside_count = sum(any(node.data.glob("store/set-aside-*")) for node in nodes)
    print(*[line[:400] for line in nodes[0].read_log().splitlines() if "ERROR" in line][:3], sep="\n")
    return bool(set_aside_count or not is_ready or payment.returncode), (
        f"expected no discarded store after {error_counts} failed reads; got {set_aside_count} discarded, ready={is_ready}, "
        f"and exit status {payment.returncode} from pay")


run_scenario(run_test)
