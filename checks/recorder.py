"""Writes down every call and every fault, one JSON object a line. It judges nothing."""

import http.client
import json
import threading
import time


class Recorder:
    def __init__(self, pact, path):
        self.pact = pact
        self.file = open(path, "w")
        self.lock = threading.Lock()

    def note(self, event, **fields):
        entry = {"event": event, "at": time.monotonic(), **fields}
        line = json.dumps(entry)
        with self.lock:
            print(line, file=self.file, flush=True)
        return entry

    def call(self, event, site, method, path, body=None, key=None, **fields):
        """The entry's status is None if no reply came."""
        peer = self.pact.sites[site]
        headers = {"Authorization": f"Bearer {peer['token']}"}
        if body:
            headers["Content-Type"] = "text/csv" if key else "application/json"
        if key:
            headers["Idempotency-Key"] = key
        connection = http.client.HTTPConnection(peer["url"].removeprefix("http://"), timeout=40)
        sent = time.monotonic()
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            status, reply = response.status, response.read().decode()
        except (OSError, http.client.HTTPException) as problem:
            status, reply = None, repr(problem)
        finally:
            connection.close()
        return self.note(event, site=site, path=path, key=key, body=body, sent=sent, status=status, reply=reply, **fields)
