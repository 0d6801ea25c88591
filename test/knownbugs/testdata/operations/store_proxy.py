"""A loopback HTTP proxy in front of the test's own MinIO server, which delays or throttles selected requests."""
import http.client
import http.server
import threading
import time


class StoreProxy:
    """get_delay(method, path) returns the seconds before the request is forwarded. get_rate(method, path) returns the response's bytes per second, or 0.
    is_unavailable(method, path) selects the requests that get status 503."""

    def __init__(self, target_port):
        self.get_delay = self.get_rate = lambda method, path: 0
        self.is_unavailable = lambda method, path: False
        self.requests, self.sizes, proxy = [], {}, self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def log_message(self, *_):
                pass

            def forward_request(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                while self.headers.get("Transfer-Encoding") == "chunked":  # The chunks are forwarded with their framing.
                    line = self.rfile.readline()
                    body += line + self.rfile.read(int(line, 16) + 2)
                    if int(line, 16) == 0:
                        break
                proxy.requests.append((time.time(), self.command, self.path))
                if proxy.is_unavailable(self.command, self.path):
                    self.send_response_only(503)
                    self.send_header("Content-Length", 0)
                    return self.end_headers()
                time.sleep(proxy.get_delay(self.command, self.path))
                connection = http.client.HTTPConnection("127.0.0.1", target_port)
                try:
                    connection.request(self.command, self.path, body, dict(self.headers))
                    response = connection.getresponse()
                    content, rate = response.read(), proxy.get_rate(self.command, self.path)
                    proxy.sizes[self.path] = max(len(content), proxy.sizes.get(self.path, 0))
                    self.send_response_only(response.status)
                    for name, value in response.getheaders():
                        if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                            self.send_header(name, value)
                    self.send_header("Content-Length", len(content))
                    self.end_headers()
                    step = max(1, rate // 10 if rate else len(content))
                    for offset in range(0, len(content), step):
                        self.wfile.write(content[offset:offset + step])
                        time.sleep(0.1 if rate else 0)
                except (OSError, http.client.HTTPException):
                    self.close_connection = True
                finally:
                    connection.close()

            do_GET = do_PUT = do_POST = do_DELETE = forward_request

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 128

            def handle_error(self, *_):
                pass

        server = Server(("127.0.0.1", 0), Handler)
        self.port = server.server_address[1]
        threading.Thread(target=server.serve_forever, daemon=True).start()
