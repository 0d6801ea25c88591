"""F2, a full disk, and the power loss of every validator. Both run under load, and compare every balance with its history."""

import collections
import concurrent.futures
import functools
import json
import random
import time

from network import COMMAND_TIMEOUT_SECONDS, SetupError, list_nodes, map_parallel, wait_until

FAULT_TIMEOUT_SECONDS = 70


class Load:
    def __init__(self, network, arguments):
        self.network, self.history_file = network, network.output_directory / "history.jsonl"
        network.wait_until_ready()
        network.wait_until_drained()
        self.opening = network.read_balances(range(network.genesis["chain_count"]))
        self.history_file.unlink(missing_ok=True)
        flags = f"--rate={arguments.rate}", f"--clients={arguments.clients}", f"--duration={arguments.duration}s"
        self.process = network.start_command("load", "load", *flags, "--history", self.history_file, "--read-interval=500ms")
        network.log_message(f"the load has started: {' '.join(flags)}")

    def read_payments(self):
        with open(self.history_file) as history:
            yield from (json.loads(line)["payment"] for line in history if line.startswith('{"payment"'))

    def check_results(self, fault_start, fault_end):
        """Wait for the end of the load, check the balances, run the audit, and return a summary. The times are Unix times."""
        network, opening = self.network, self.opening
        self.process.wait(timeout=COMMAND_TIMEOUT_SECONDS)
        report = json.loads(network.read_output("load.json"))
        network.log_message(
            f"load: { {key: report.get(key) for key in ('submitted', 'credited', 'failures', 'p50_ms', 'p99_ms', 'max_ms')} }"
        )
        network.wait_until_ready()
        network.wait_until_drained()
        audit = network.start_command("audit", "audit", "--history", self.history_file)
        changes, unknown_debits, unknown_credits, heights, statuses, periods = (collections.Counter() for _ in range(6))
        with concurrent.futures.ThreadPoolExecutor() as pool:
            closing_future = pool.submit(network.read_balances, opening)
            for payment in self.read_payments():
                sender, recipient, amount = (int(payment[name]) for name in ("sender", "recipient", "amount"))
                statuses[payment["status"]] += 1
                if payment["status"] in ("sent", "credited"):
                    changes[sender] -= amount
                    changes[recipient] += amount
                    heights[sender] = max(heights[sender], payment.get("block_height", 0))
                    heights[recipient] = max(heights[recipient], payment.get("credit_block_height", 0))
                    sent_time = payment["sent_us"] / 1e6
                    periods["before" if sent_time < fault_start else "during" if sent_time < fault_end else "after"] += 1
                elif payment["status"] == "unknown":
                    unknown_debits[sender] += amount
                    unknown_credits[recipient] += amount
        closing = closing_future.result()
        wrong_chains = [
            chain
            for chain, row in opening.items()
            if not -unknown_debits[chain] <= closing[chain]["balance"] - row["balance"] - changes[chain] <= unknown_credits[chain]
        ]
        network.check_condition(
            not wrong_chains, f"{len(wrong_chains)} balances differ from the history, such as those of {wrong_chains[:5]}"
        )
        lowered_chains = [chain for chain, height in heights.items() if closing[chain]["height"] < height]
        network.check_condition(
            not lowered_chains, f"{len(lowered_chains)} chains are below a confirmed height, such as {lowered_chains[:5]}"
        )
        total = sum(row["balance"] for row in closing.values())
        network.check_condition(total == int(network.genesis["supply"]), f"the balances add up to {total}, expected the supply")
        network.check_audit(audit)
        if not periods["before"] or not periods["after"]:
            raise SetupError(f"the fault was not under load: the confirmed payments by period are {dict(periods)}")
        return (
            f"{len(opening)} balances match the payments {dict(statuses)}, which were confirmed {dict(periods)} the fault; "
            f"p99 {report['p99_ms']} ms, max {report['max_ms']} ms"
        )


def get_address(node):
    return node["node"]["address"]


def find_node(network, address):
    return next((node for node in list_nodes(network.get_validators()) if get_address(node) == address), None)


def serves_chain(network, name, chain):
    return network.try_command("chain", "show", chain, "--validator", name, "--timeout=1s", "--allow-stale").returncode == 0


def probe_stopped_node(network, load, failed_node, duration_seconds):
    """Require that the failed partitions stay stopped. Return the count of their chains, and of the reads that the node has refused."""
    name, stopped_heights, read_count, deadline = failed_node["node"]["name"], {}, 0, time.monotonic() + duration_seconds

    while time.monotonic() < deadline:
        node = find_node(network, get_address(failed_node))
        if not node or node["start_time_ms"] != failed_node["start_time_ms"]:
            network.check_condition(False, f"{name} did not stay up")
            break
        network.check_condition(not node["ready"], f"{name} is ready without a restart")
        for partition in node["partitions"]:
            index, height = partition["partition"], int(partition["batch_height"])
            if index in stopped_heights:
                is_stopped = height == stopped_heights[index] and not (partition.get("consensus") or {}).get("voting")
                network.check_condition(is_stopped, f"partition {index} of {name} advances or votes after its stop")
            elif partition["failure"]:
                stopped_heights[index] = height
        chains = [chain for chain in random.sample(range(len(load.opening)), 200) if load.opening[chain]["partition"] in stopped_heights][
            :4
        ]
        network.check_condition(
            not any(map_parallel(functools.partial(serves_chain, network, name), chains)),
            f"{name} has served one of the stopped chains {chains}",
        )
        read_count += len(chains)
    network.check_condition(read_count > 0, f"no partition of {name} has stopped")
    return sum(row["partition"] in stopped_heights for row in load.opening.values()), read_count


def run_full_disk(network, arguments):
    load, highest_heights = Load(network, arguments), collections.Counter()

    def find_failed_node():
        nodes = list_nodes(network.get_validators())
        for node in nodes:
            for partition in node["partitions"]:
                key = get_address(node), partition["partition"]
                highest_heights[key] = max(highest_heights[key], int(partition["batch_height"]))
        return next((node for node in nodes if node["storage_failed"]), None)

    failed_node = wait_until("a node with a full disk", find_failed_node, FAULT_TIMEOUT_SECONDS)
    fault_start, name, address = time.time(), failed_node["node"]["name"], get_address(failed_node)
    network.log_message(f"{name} reports a storage failure: {failed_node['warnings']}")
    network.check_condition(failed_node["disk_full"], f"{name} does not report that its disk is full")
    chain_count, read_count = probe_stopped_node(network, load, failed_node, arguments.restart_delay)

    layout_node = next(node for node in network.layout if node["addresses"]["api"] == address.split("://")[-1])
    network.control_node(layout_node, "kill")
    restart_time = time.time()
    network.control_node(layout_node, "start")
    node = wait_until(f"{name} to be ready", lambda: (node := find_node(network, address)) and node["ready"] and node, 90)
    fault_end = time.time()
    wait_until(f"a read from {name}", lambda: serves_chain(network, name, 0), 30)
    network.check_condition(
        all(int(item["batch_height"]) >= highest_heights[address, item["partition"]] for item in node["partitions"]),
        f"a partition of {name} is below its height at the stop",
    )
    summary = (
        f"{name} stopped {chain_count} chains, refused {read_count} reads, and was ready {fault_end - restart_time:.1f} s after its restart"
    )
    network.log_message(summary)
    return f"{summary}; {load.check_results(fault_start, fault_end)}"


def run_power_loss(network, arguments):
    start_times = {get_address(node): node["start_time_ms"] for node in list_nodes(network.wait_until_ready())}
    load = Load(network, arguments)

    def count_nodes(has_restarted):
        nodes = list_nodes(network.get_validators())
        return sum((node["start_time_ms"] != start_times[get_address(node)]) == has_restarted for node in nodes)

    wait_until("the power loss", lambda: count_nodes(has_restarted=False) < len(start_times) / 2, FAULT_TIMEOUT_SECONDS)
    fault_start = time.time()
    network.log_message("the nodes are down")
    wait_until("the restart of every node", lambda: count_nodes(has_restarted=True) == len(start_times), 90)
    restart_times = [int(node["start_time_ms"]) / 1000 for node in list_nodes(network.wait_until_ready())]
    fault_end = time.time()
    summary = (
        f"all {len(restart_times)} nodes restarted within {max(restart_times) - min(restart_times):.1f} s, "
        f"and were ready {fault_end - max(restart_times):.1f} s after the last start"
    )
    network.log_message(summary)
    return f"{summary}; {load.check_results(fault_start, fault_end)}"
