"""A network whose archives share one MinIO bucket behind a delaying proxy. Needs minio on PATH."""
from operator_network import *
from store_proxy import StoreProxy

VALIDATORS, ARCHIVES = ["alpha", "beta", "gamma", "delta"], ["archive-1", "archive-2"]
STORE_DELAY = float(os.environ.get("STORE_DELAY", 0.1))


def start_minio(network):
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        port = probe.getsockname()[1]
    os.makedirs(network.get_path("minio", "history"))
    environment = dict(os.environ, MINIO_ROOT_USER="testaccess", MINIO_ROOT_PASSWORD="testsecret", MINIO_BROWSER="off", MINIO_UPDATE="off", HOME=network.root)
    network.background.append(subprocess.Popen(["minio", "server", "--quiet", "--address", f"127.0.0.1:{port}", network.get_path("minio")],
                                               env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    network.environment.update(AWS_ACCESS_KEY_ID="testaccess", AWS_SECRET_ACCESS_KEY="testsecret")

    def is_healthy():
        try:
            return HTTP.open(f"http://127.0.0.1:{port}/minio/health/cluster", timeout=2).status == 200
        except OSError:
            return False

    wait_until(is_healthy, 40, "MinIO")
    return port


def read_balance(network, chain):
    result = network.run_command("chain", "show", chain, "--json", "--timeout", "10s", check=False)
    return json.loads(result.stdout)["balance"] if result.returncode == 0 else None


def print_readiness(network, title):
    print(title, *(f"{node}: {network.call_admin(node, '/readyz')[1].strip()[:400]}" for node in ("alpha", "delta", "archive-1")), sep="\n  ", flush=True)


def launch_with_store(network):
    """Start the network, and return the proxy of its store."""
    proxy = StoreProxy(start_minio(network))
    # A segment ends after one checkpoint interval, so 25 s stand for 12 minutes at the default of 30 s.
    network.create_genesis(VALIDATORS, ARCHIVES, flags=["--checkpoint-interval", "1s"])
    for node in network.listed:
        network.write_file(f"{node}/config.toml", network.read_file(f"{node}/config.toml") + "\nstorage.reserve_bytes = 1048576\n")
    for archive in ARCHIVES:
        network.set_option(archive, "store_urls", json.dumps([f"s3://history/cairn?region=us-east-1&endpoint=http://127.0.0.1:{proxy.port}&use_path_style=true"]))
    network.start_nodes(*network.listed)
    network.wait_until_ready(*network.listed)
    network.send_payment(1, 2)
    time.sleep(2)
    return proxy


def store_payments(network, has_committee_change):
    """Pay chain 2 for 25 s, wait for the uploads, and return its balance."""
    deadline = time.time() + 25
    while time.time() < deadline:
        network.send_payment(1, 2)
        time.sleep(0.3)
    balance = read_balance(network, 2)
    if has_committee_change:
        network.change_committee("--leader-term", "9s")
    time.sleep(5)
    return balance


def print_store_end(network):
    plan = json.loads(network.run_command("archive", "recover", "--config", "archive-1/config.toml", "--json").stdout)
    print("the store ends at batches", [partition["batch_height"] for partition in plan["partitions"]], flush=True)


def print_log_lines(network, node, pattern):
    print(*(line[:330] for line in network.read_file(f"{node}/node.log").splitlines() if re.search(pattern, line)), sep="\n", flush=True)
