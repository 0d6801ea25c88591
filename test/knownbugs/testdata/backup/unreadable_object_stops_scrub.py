#!/usr/bin/env python3
"""One segment with bit rot in MinIO is never rewritten, and ends the scrub of everything older."""
from backup_common import *


def run_scenario(network, is_control):
    _minio, port = network.start_minio("minio")
    network.start([format_s3_url(port), "store-b"], *SHORT_INTERVALS, "--partitions", 1, "--history-cache-size", 0, "--tuning", "replica.log_scrub_interval=2s")
    network.run("load", "--rate", 100, "--duration", "12s")
    time.sleep(3)
    network.run("localnet", "fault", "stop", "--archives", "0,1")
    segments = sorted(glob.glob(network.get_path("minio/history/cairn/*/partition-0/segments/*/*/*.segment")))
    lost, rotten = segments[1], segments[4]
    shutil.rmtree(lost)
    if not is_control:
        # MinIO has its own checksums, so it answers a GET of this object with an error and not with the altered bytes.
        path = max((path for path in glob.glob(rotten + "/**", recursive=True) if os.path.isfile(path)), key=os.path.getsize)
        content = bytearray(open(path, "rb").read())
        content[-100] ^= 1
        open(path, "wb").write(content)
    network.run("localnet", "fault", "start", "--archives", "0,1")
    deadline = time.time() + 60
    while (verify := network.run("archive", "verify", "--config", network.get_config(), check=False)).returncode != 0 and time.time() < deadline:
        time.sleep(5)
    print(network.run("status", check=False).stdout)
    return verify.returncode != 0, (
        f"expected the store to be repaired within 30 scrub intervals, got older lost segment rewritten={os.path.exists(lost)} and archive verify exit status {verify.returncode}")


run_main(run_scenario)
