"""Helpers for a network with two partitions, in which node N of each validator and archive hosts partition N."""
from backup_common import *

TWO_NODES = ["--nodes-per-validator", 2, "--checkpoint-interval", "2s", "--savepoint-interval", "2s", "--batch-interval", "80ms"]
SUPPLY = 100_000_000


def compute_partition(chain):
    mixed = chain * 0x9E3779B97F4A7C15 % 2**64
    return ((mixed ^ mixed >> 32) * 0x9E3779B97F4A7C15 % 2**64 >> 32) % 2


def list_chains(partition):
    return [chain for chain in range(1, 100) if compute_partition(chain) == partition]


def apply_fault(network, *arguments, check=True):
    return network.run("localnet", "fault", *arguments, check=check)


def list_node_paths(network, pattern, *names):
    return sorted(glob.glob(os.path.join(network.directory, "nodes", pattern, *names)))


def delete_data(network, pattern):
    for path in list_node_paths(network, pattern, "data"):
        shutil.rmtree(path)


def list_addresses(network, name, kind):
    return [node["addresses"][kind] for node in network.list_nodes() if node["name"] == name]


def read_balance(network, chain):
    address = list_addresses(network, "validator-0", "api")[compute_partition(chain)]
    request = urllib.request.Request(f"http://{address}/cairn.v1.CairnService/GetChain", json.dumps({"chain": chain}).encode(), {"Content-Type": "application/json"})
    status, body = fetch_url(request)
    return int(json.loads(body)["chain"].get("balance", 0)) if status == 200 else None


def send_payment(network, sender, recipient, amount, check=True, timeout=15):
    return network.run("pay", "--from", sender, "--to", recipient, "--amount", amount, "--timeout", f"{timeout}s", check=check)


def propose_resume(network, *options, timeout=30):
    """Returns the last result of `resume propose`, and signs resume.json if that succeeded."""
    deadline = time.time() + timeout
    while (result := network.run("resume", "propose", *options, "--output", "resume.json", check=False)).returncode != 0 and time.time() < deadline:
        time.sleep(1)
    log("propose:", result.stdout.strip(), result.stderr.strip())
    if result.returncode == 0:
        network.sign_proposal("resume", "resume.json")
    return result


def submit_resume(network, node_indexes=(0, 1), check=True):
    addresses = list_addresses(network, "validator-0", "admin")
    result = network.run("resume", "submit", "resume.json", *(value for index in node_indexes for value in ("--admin", addresses[index])), check=check)
    log("submit:", result.returncode, result.stdout.strip(), result.stderr.strip())
    return result


def run_logged(network, *arguments, timeout=60):
    result = network.run(*arguments, check=False, timeout=timeout)
    log(*arguments[:2], "exit status", result.returncode, get_last_line(result) if result.returncode == 0 else (result.stdout + result.stderr)[-2000:])
    return result
