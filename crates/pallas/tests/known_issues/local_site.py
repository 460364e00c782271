"""Runs one site of `pallas` processes on loopback, through the documented interfaces only."""

import json
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any, Self

if not __debug__:
    sys.exit("these checks use assert: unset PYTHONOPTIMIZE")

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
PORT_LOCKS: list[socket.socket] = []


def allocate_address(socket_type: int = socket.SOCK_STREAM) -> str:
    """Return a free loopback address. As in the lab, a UDP socket on the first of 4 ports locks them until exit."""
    for lock_port in range(8500, 11000, 4):
        lock = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        with socket.socket(socket.AF_INET, socket_type) as probe:
            try:
                lock.bind(("127.0.0.1", lock_port))
                probe.bind(("127.0.0.1", lock_port + 1))
            except OSError:
                lock.close()
                continue
        PORT_LOCKS.append(lock)
        return f"127.0.0.1:{lock_port + 1}"
    raise RuntimeError("no free port in 8500..11000")


def wait_until(predicate: Callable[..., Any], description: str, timeout: float = 60) -> None:
    deadline = time.monotonic() + timeout
    while not predicate():
        assert time.monotonic() < deadline, f"timeout after {timeout} s: {description}"
        time.sleep(0.05)


class Node:
    """A server or device process."""

    def __init__(self, name: str, command: list[Any], data_directory: Path, http_address: str) -> None:
        self.name = name
        self.command: list[Any] = [str(argument) for argument in command]
        self.data_directory = data_directory
        self.http_address = http_address
        self.process: Any = None

    def start(self) -> Self:
        with open(f"{self.data_directory}.log", "ab") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log)
        wait_until(self.get_status, f"{self.name} answers GET /v1/status")
        return self

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()

    def send_request(self, method: str, path: str, body: Any = None) -> tuple[int, Any]:
        """Return (HTTP status, decoded JSON). A `body` of type bytes is sent unchanged."""
        headers = {"Content-Type": "application/json"}
        token_path = self.data_directory / "http-token"
        if token_path.exists():
            headers["Authorization"] = f"Bearer {token_path.read_text().strip()}"
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body).encode()
        request = urllib.request.Request(f"http://{self.http_address}{path}", body, headers, method=method)
        try:
            with OPENER.open(request, timeout=70) as response:
                return response.status, json.load(response)
        except urllib.error.HTTPError as error:
            return error.code, json.load(error)

    def get_status(self) -> dict[str, Any]:
        """Return the status object, or {} while the node does not answer."""
        try:
            code, body = self.send_request("GET", "/v1/status")
        except OSError:
            return {}
        return body if code == 200 else {}

    def enqueue_write(self, method: str, key: str, value: Any = None) -> str:
        code, body = self.send_request(method, f"/v1/records/{key}", value)
        assert code == 202, f"{method} {key} on {self.name}: {code} {body}"
        return body["write_id"]

    def save_write(self, method: str, key: str, value: Any = None) -> str:
        code, body = self.send_request(method, f"/v1/records/{key}?wait=saved&timeout_ms=60000", value)
        assert (code, body.get("state")) == (200, "saved"), f"{method} {key} on {self.name}: {code} {body}"
        return body["write_id"]

    def wait_until_saved(self, write_id: str) -> None:
        wait_until(
            lambda: self.send_request("GET", f"/v1/writes/{write_id}")[1].get("state") == "saved",
            f"write {write_id} of {self.name} is saved",
        )

    def wait_until_sealed(self) -> None:
        """Wait until this server has sealed every write that is saved now."""
        position = self.get_status()["saved_position"]
        wait_until(lambda: self.get_status()["sealed_position"] >= position, f"position {position} is sealed", 150)

    def retry_get(self, path: str) -> tuple[int, Any]:
        """Repeat GET `path` while the status is 503, and return the first other response."""
        responses = []

        def is_available() -> bool:
            responses.append(self.send_request("GET", path))
            return responses[-1][0] != 503

        wait_until(is_available, f"GET {path} on {self.name} is not 503")
        return responses[-1]

    def read_confirmed(self, key: str) -> Any:
        """Return the record's value, or None if it does not exist."""
        code, body = self.retry_get(f"/v1/records/{key}?consistency=confirmed")
        if code == 404:
            return None
        assert (code, body.get("source")) == (200, "confirmed"), f"GET {key} on {self.name}: {code} {body}"
        return body["value"]

    def read_pages(self, path: str) -> list[Any]:
        items, query = [], ""
        while True:
            code, body = self.retry_get(path + query)
            assert code == 200, f"GET {path}{query} on {self.name}: {code} {body}"
            items += body["items"]
            if body["next"] is None:
                return items
            query = "?after=" + urllib.parse.quote(str(body["next"]), safe="")


class LocalSite:
    """Context manager that kills its processes on exit, and keeps their logs after a failure."""

    def __init__(self, binary: str | Path) -> None:
        self.binary: str | Path = Path(binary).resolve()
        self.root = Path(tempfile.mkdtemp(prefix="pallas-"))
        self.nodes: list[Node] = []
        self.server_addresses = [allocate_address(socket.SOCK_DGRAM) for _ in range(4)]
        self.unused_addresses = list(self.server_addresses)

    def __enter__(self) -> Self:
        self.run_command("fleet", "init", "--fleet-dir", self.root / "fleet")
        self.run_command("site", "create", "north", "--fleet-dir", self.root / "fleet")
        return self

    def __exit__(self, exception_type: object, *_: object) -> None:
        for node in self.nodes:
            node.kill()
        if exception_type:
            print(f"logs are in {self.root}", file=sys.stderr)
        else:
            shutil.rmtree(self.root)

    def run_command(self, *arguments: Any) -> None:
        subprocess.run([self.binary, *arguments], check=True, stdout=subprocess.DEVNULL)

    def create_node(self, role: str, name: str, arguments: list[str]) -> Node:
        credential = self.root / f"{name}.credential"
        self.run_command(
            "credential",
            "issue",
            "--fleet-dir",
            self.root / "fleet",
            "--site",
            "north",
            "--role",
            role,
            "--name",
            name,
            "--output",
            credential,
        )
        data_directory, http_address = self.root / name, allocate_address()
        command = [
            self.binary,
            *arguments,
            "--credential",
            credential,
            "--data-dir",
            data_directory,
            "--http",
            http_address,
            "--no-multicast",
        ]
        self.nodes.append(Node(name, command, data_directory, http_address))
        return self.nodes[-1]

    def start_server(self, name: str, initialize: Any = False) -> Any:
        node = self.create_node("server", name, ["serve", "--listen", self.unused_addresses.pop()])
        if initialize:
            credential = self.root / f"{name}.credential"
            self.run_command("site", "init", "--credential", credential, "--data-dir", node.data_directory)
        return node.start()

    def start_devices(self, count: Any) -> Any:
        arguments = ["device", "--storage-cap", "128MB", "--probe", ",".join(self.server_addresses)]
        return [self.create_node("device", f"device-{index}", arguments).start() for index in range(count)]
