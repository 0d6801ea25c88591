#!/usr/bin/env python3
"""An archive that was down before a committee change must start without first reading every segment that it has missed.

Usage: archive_start_reads_all_missed_segments.py BINARY [--control]. Needs minio on PATH.
The first of two stores answers each request after STORE_DELAY seconds (default 0.5). The second is a local directory.
With --control, the committee does not change.
"""
from operator_network import *
from store_proxy import StoreProxy

VALIDATORS, ARCHIVES = ["alpha", "beta", "gamma", "delta"], ["archive-1", "archive-2"]
STORE_DELAY, OUTAGE_SECONDS, MAX_PAUSE_SECONDS = float(os.environ.get("STORE_DELAY", 0.5)), 60, 45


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


def test_restart(network, is_control):
    minio_port = start_minio(network)
    proxy = StoreProxy(minio_port)
    # A segment ends after one checkpoint interval, so the outage stands for 30 minutes at the default of 30 s.
    network.create_genesis(VALIDATORS, ARCHIVES, flags=["--checkpoint-interval", "1s"])
    for archive, port in zip(ARCHIVES, (proxy.port, minio_port)):
        bucket_url = f"s3://history/cairn?region=us-east-1&endpoint=http://127.0.0.1:{port}&use_path_style=true"
        network.set_option(archive, "store_urls", json.dumps([bucket_url, "file://" + network.get_path("store")]))
    network.start_nodes(*network.listed)
    network.wait_until_ready(*network.listed)
    network.start_command("load", "--rate", 20, "--duration", f"{OUTAGE_SECONDS + 4}s")
    time.sleep(4)
    network.stop_nodes("archive-1")
    time.sleep(OUTAGE_SECONDS)
    if not is_control:
        network.change_committee("--leader-term", "9s")
    time.sleep(4)

    network.stop_nodes(*network.processes, signal_number=signal.SIGKILL)  # A power loss.
    proxy.get_delay = lambda method, path: STORE_DELAY
    proxy.requests.clear()
    start_time = time.time()
    network.start_nodes(*network.listed)
    time.sleep(15)
    print("after 15 s:", *(f"{node}: {network.call_admin(node, '/readyz')[1].strip()[:200]}" for node in ("archive-1", "alpha")), sep="\n  ")
    wait_until(lambda: network.send_payment(1, 2, timeout=3)["status"] == "credited", 200)
    pause = time.time() - start_time
    segment_count = sum(method == "GET" and ".segment" in path for _, method, path in proxy.requests)
    return pause > MAX_PAUSE_SECONDS, (f"expected a credited payment within {MAX_PAUSE_SECONDS} s of the restart, "
                                       f"got one after {pause:.0f} s (limit 215 s) and {segment_count} segment downloads from the slower store")


run_test(test_restart)
