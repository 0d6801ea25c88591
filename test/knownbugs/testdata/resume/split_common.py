"""Helpers for a network of child processes, in which node N of each validator hosts partition N."""
import asyncio
import socket
import threading

from cairn_harness import *

TWO_NODES = ["--nodes-per-validator", 2, "--checkpoint-interval", "2s", "--savepoint-interval", "2s", "--batch-interval", "80ms"]


def log(*values):
    print(time.strftime("%H:%M:%S"), *values, flush=True)


def compute_partition(chain):
    mixed = chain * 0x9E3779B97F4A7C15 % 2**64
    return ((mixed ^ mixed >> 32) * 0x9E3779B97F4A7C15 % 2**64 >> 32) % 2


def list_chains(partition):
    return [chain for chain in range(1, 100) if compute_partition(chain) == partition]


def select_nodes(network, pattern):
    return [node for node in network.nodes if re.search(pattern, node.directory.name)]


def kill_nodes(nodes):
    for node in nodes:
        if node.process:
            node.process.kill()
    for node in nodes:
        node.stop()


def run_logged(network, *arguments, **options):
    result = network.run_command(*arguments, check=False, **options)
    log(*arguments[:2], "exit status", result.returncode, (result.stdout + result.stderr).strip()[-1200:])
    return result


def send_payment(network, sender, recipient, amount, *options, check=True, timeout=15):
    return network.run_command("pay", "--from", sender, "--to", recipient, "--amount", amount, "--timeout", f"{timeout}s", *options, check=check)


def read_balance(network, chain):
    node = select_nodes(network, f"validator-0-node-{compute_partition(chain)}")[0]
    status, response = node.call_method("GetChain", {"chain": chain})
    return int(response["chain"].get("balance", 0)) if status == 200 else None


def sign_proposal(network, kind, path):
    for index, key in enumerate(network.keyring["governance_keys"][:2]):
        key_path = network.root / f"governance-{index}.key"
        key_path.touch(0o600)
        key_path.write_text(f"cairn-private-key:{key}\n")
        network.run_command(kind, "sign", path, "--key", key_path)


def resume_network(network, *options, timeout=40):
    """Follow "Every member's disk is lost" in docs/operating/recovery.md."""
    path = network.root / "resume.json"
    path.unlink(missing_ok=True)
    if not wait_until(lambda: network.run_command("resume", "propose", *options, "--output", path, check=False).returncode == 0, timeout, 1):
        run_logged(network, "resume", "propose", *options, "--output", path)
        raise SetupError("resume propose failed")
    log("statement:", re.sub(r"\s+", " ", path.read_text())[:500])
    sign_proposal(network, "resume", path)
    admins = [value for node in select_nodes(network, "validator-0") for value in ("--admin", node.admin)]
    if not wait_until(lambda: run_logged(network, "resume", "submit", path, *admins).returncode == 0, 10, 1):
        raise SetupError("resume submit failed")


class DelayProxy:
    """Delays the peer connections to nodes by delay_seconds in each direction."""

    def __init__(self, nodes):
        self.delay_seconds, self.loop = 0, asyncio.new_event_loop()
        for node in nodes:
            text = node.config.read_text()
            address = tomllib.loads(text)["peer"]["listen"]
            with socket.socket() as listener:
                listener.bind(("127.0.0.1", 0))
                port = listener.getsockname()[1]
            node.config.write_text(text.replace(f"'{address}'", f"'127.0.0.1:{port}'"))
            self.loop.run_until_complete(asyncio.start_server(lambda reader, writer, port=port: self.handle_connection(reader, writer, port), *address.split(":")))
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    async def handle_connection(self, reader, writer, port):
        try:
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(self.copy_stream(reader, target_writer), self.copy_stream(target_reader, writer))
        except OSError:
            writer.close()

    async def copy_stream(self, reader, writer):
        due_time = 0
        try:
            while data := await reader.read(1 << 16):
                due_time = max(due_time + 1e-6, self.loop.time() + self.delay_seconds)
                self.loop.call_at(due_time, lambda data=data: writer.is_closing() or writer.write(data))
        except OSError:
            pass
        self.loop.call_at(due_time + 1e-3, writer.close)


def read_log_tail(node, patterns):
    """Return the log of partition 0 from the last of patterns, which must occur in that order, or None."""
    content = b"".join(path.read_bytes().rstrip(b"\0") for path in sorted((node.data / "log-0").iterdir()) if path.is_file() and path.name[0].isdigit())
    for pattern in patterns:
        if (index := content.find(pattern)) < 0:
            return None
        content = content[index:]
    return content


def wait_for_locks(nodes, *patterns):
    """Wait until 3 nodes have locked the batch with the last of patterns. A voter's first write has the body, and its second the lock."""
    first_sizes, locked = {}, set()

    def has_locks():
        for node in nodes:
            if (tail := read_log_tail(node, patterns)) and len(tail) > first_sizes.setdefault(node, len(tail)) + 200:
                locked.add(node)
        return len(locked) >= 3
    if not wait_until(has_locks, 15, 0.002):
        raise SetupError(f"expected 3 locks, got {len(locked)}")
