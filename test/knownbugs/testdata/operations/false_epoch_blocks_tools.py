#!/usr/bin/env python3
"""One node that reports an epoch that does not exist makes status, maintenance and committee submit fail.

Usage: false_epoch_blocks_tools.py BINARY [--control]
A mock replaces the API of delta, and answers GetStatus with epoch 99. The control answers with epoch 0. Needs the package h2.
"""
import json
import socketserver
import threading

import h2.config
import h2.connection
import h2.events
import h2.exceptions
from operator_network import SetupError, run_test

VALIDATORS, ARCHIVES = ["alpha", "beta", "gamma", "delta"], ["archive-1", "archive-2"]


def encode_field(number, value):
    """Encode a length-delimited protobuf field of fewer than 16,384 bytes."""
    size = len(value)
    return bytes([number << 3 | 2, *([size] if size < 128 else [size & 127 | 128, size >> 7])]) + value


def start_mock(address, key, network_id, epoch):
    partition = encode_field(10, bytes([1 << 3, epoch]))
    message = encode_field(1, encode_field(1, encode_field(2, key.encode())) + encode_field(2, network_id.encode()) + encode_field(8, partition))

    class StatusHandler(socketserver.BaseRequestHandler):
        def handle(self):
            connection = h2.connection.H2Connection(h2.config.H2Configuration(client_side=False, header_encoding="utf-8"))
            connection.initiate_connection()
            try:
                while data := self.request.recv(65536):
                    for event in connection.receive_data(data):
                        if isinstance(event, h2.events.RequestReceived):
                            is_status = dict(event.headers)[":path"].endswith("/GetStatus")
                            connection.send_headers(event.stream_id, [(":status", "200"), ("content-type", "application/grpc")])
                            if is_status:
                                connection.send_data(event.stream_id, b"\0" + len(message).to_bytes(4, "big") + message)
                            connection.send_headers(event.stream_id, [("grpc-status", "0" if is_status else "14")], end_stream=True)
                    self.request.sendall(connection.data_to_send())
            except (OSError, h2.exceptions.H2Error):
                pass

    socketserver.ThreadingTCPServer.allow_reuse_address = socketserver.ThreadingTCPServer.daemon_threads = True
    threading.Thread(target=socketserver.ThreadingTCPServer(address, StatusHandler).serve_forever, daemon=True).start()


def test_tools_tolerate_one_false_status(network, is_control):
    network.launch_network(VALIDATORS, ARCHIVES)
    network.init_node("epsilon")
    network.write_nodes_files([*VALIDATORS, *ARCHIVES, "epsilon"])
    network.start_nodes("epsilon")
    network.wait_until_ready("epsilon")
    network_id = json.loads(network.run_command("status", "--json").stdout)["network_id"]
    proposal = network.prepare_change("--replace", f"delta:epsilon={network.keys['epsilon']}")
    network.run_command("maintenance", "begin", "alpha", "--wait", "20s")
    network.stop_nodes("delta")
    start_mock((network.host, network.ports["delta"] + 1), network.keys["delta"], network_id, 0 if is_control else 99)
    if network.send_payment(1, 2, timeout=20)["status"] != "credited":
        raise SetupError("a payment was not credited beside the mock")
    exit_codes = []
    for arguments in (("status", "--check"), ("maintenance", "end", "alpha", "--timeout", "20s"), ("committee", "submit", proposal)):
        result = network.run_command(*arguments, check=False)
        print(result.stderr, end="")
        exit_codes.append(result.returncode)
    return any(exit_codes), f"expected exit codes [0, 0, 0] from status --check, maintenance end and committee submit; got {exit_codes}"


run_test(test_tools_tolerate_one_false_status)
