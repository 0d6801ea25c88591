"""Backup, image and read helpers for the signing fence scripts."""
import shutil

from cairn_network import require_condition


def read_chain(node, chain):
    status, response = node.call_method("GetChain", {"chain": chain, "options": {"routing": "ROUTING_LOCAL"}})
    if status != 200:
        return None
    return {"height": int(response["chain"]["height"]), "balance": int(response["chain"]["balance"])}


def kill_nodes(nodes):
    for node in nodes:
        node.send_signal(9)
    for node in nodes:
        node.kill_process()


def start_nodes(nodes):
    for node in nodes:
        node.start_process()


def start_ready_nodes(network, nodes):
    start_nodes(nodes)
    require_condition(network.wait_ready(nodes, 60), "the started nodes to be ready")


def copy_backup(node, names):
    for name in names:
        shutil.copytree(node.directory / name, node.directory / f"{name}.backup", ignore=shutil.ignore_patterns("RESERVE"))


def restore_backup(node, names):
    for name in names:
        shutil.rmtree(node.directory / name)
        shutil.copytree(node.directory / f"{name}.backup", node.directory / name)


def send_large_payment(network, recipient, *options):
    """Returns whether chain 1 has paid 900,000 of its initial 1,000,000 to recipient."""
    return network.run_command("pay", "--from=1", f"--to={recipient}", "--amount=900000", "--wait=credited", "--timeout=15s",
                               *options, check=False).returncode == 0
