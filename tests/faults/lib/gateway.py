"""A gateway on loopback that inspects each request's body, as a web application firewall does."""

import http.client
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class Gateway(ThreadingHTTPServer):
    """It answers 403 to a body for which `blocks` is true, and passes the others to `port`."""

    def __init__(self, port, blocks):
        super().__init__(("127.0.0.1", 0), Handler)
        self.port, self.blocks, self.blocked = port, blocks, []
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass


class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def log_message(self, *_):
        pass

    def answer(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        while "Transfer-Encoding" in self.headers:
            size = int(self.rfile.readline(), 16)
            body += self.rfile.read(size + 2)[:size]
            if not size:
                break
        framing = ("content-length", "transfer-encoding", "connection")
        if self.server.blocks(body):
            self.server.blocked.append(len(body))
            status, headers, data = 403, [("Content-Type", "text/html")], b"<h1>Blocked</h1>"
        else:
            node = http.client.HTTPConnection("127.0.0.1", self.server.port)
            asked = {
                name: value for name, value in self.headers.items() if name.lower() not in framing
            }
            node.request(self.command, self.path, body or None, asked)
            reply = node.getresponse()
            status, headers, data = reply.status, reply.getheaders(), reply.read()
            node.close()
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() not in framing:
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(data)))
        self.end_headers()
        self.wfile.write(data)

    do_GET = do_POST = answer
