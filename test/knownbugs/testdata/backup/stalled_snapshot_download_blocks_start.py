#!/usr/bin/env python3
"""If one store stops sending in the middle of a snapshot, a new archive waits for 2 hours instead of using the other store."""
import threading

from backup_common import *


def start_proxy(target_port, must_stall):
    """Forwards TCP connections. While must_stall is set, the first snapshot download stops after 20,000 bytes."""
    listener = socket.create_server(("127.0.0.1", 0))

    def serve_connection(client):
        server, remaining = socket.create_connection(("127.0.0.1", target_port)), [None]

        def copy_bytes(source, destination):
            try:
                while data := source.recv(4096):
                    if source is client and must_stall.is_set() and re.match(rb"GET \S+\.snapshot\.zst ", data):
                        must_stall.clear()
                        remaining[0] = 20000
                    elif source is server and remaining[0] is not None:
                        remaining[0] -= len(data)
                        if remaining[0] < 0:
                            return
                    destination.sendall(data)
                destination.shutdown(socket.SHUT_WR)
            except OSError:
                pass

        for pair in ((client, server), (server, client)):
            threading.Thread(target=copy_bytes, args=pair, daemon=True).start()

    def accept_connections():
        while True:
            try:
                serve_connection(listener.accept()[0])
            except OSError:
                pass

    threading.Thread(target=accept_connections, daemon=True).start()
    return listener.getsockname()[1]


def run_scenario(network, is_control):
    _, port = network.start_minio("minio")
    must_stall, directory_url = threading.Event(), "file://" + network.get_path("store-a")
    network.start([directory_url, format_s3_url(port)], *SHORT_INTERVALS, "--partitions", 1, "--state-bytes", "2MB")
    network.run("load", "--rate", 50, "--duration", "8s")
    network.run("localnet", "fault", "kill", "--archives", 0)
    network.set_option("archive-0", "store_urls", [directory_url, format_s3_url(start_proxy(port, must_stall))])
    if not is_control:
        must_stall.set()
    network.run("localnet", "fault", "wipe", "--archives", 0, "--timeout", "5s", check=False)
    is_ready = network.run("localnet", "wait", "--archives", 0, "--timeout", "140s", check=False, timeout=160).returncode == 0
    if must_stall.is_set():
        raise SetupError("the archive has requested no snapshot through the proxy")
    return not is_ready, f"expected a ready archive within 140 s, got: {network.get_readiness('archive-0')[1].strip()[:150]}"


run_main(run_scenario)
