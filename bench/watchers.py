"""Asks the nodes what open consoles and an eager Prometheus would."""

import ssl
import threading
import tomllib
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

#: Each node gets all of these every second.
PATHS = ["metrics", "api/plant", "api/cell/{cell}", "api/log?cell={cell}&last=100"]
ANSWERS_MIN = 3


@contextmanager
def watching(folder: Path) -> Iterator[None]:
    """Watches the three nodes of the plant that is about to be generated in `folder`."""
    stop = threading.Event()
    answers = {(node, path): 0 for node in range(3) for path in PATHS}

    def watch(node: int, path: str) -> None:
        while not stop.wait(1):
            # The nodes aren't up at first, nor at the end.
            with suppress(OSError):
                _get(folder, node, path)
                answers[node, path] += 1

    threads = [threading.Thread(target=watch, args=each) for each in answers]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stop.set()
        for thread in threads:
            thread.join()
    if min(answers.values()) < ANSWERS_MIN:
        raise RuntimeError(f"the admin ports hardly answered, so this shows nothing: {answers}")


def _get(folder: Path, node: int, path: str) -> None:
    key = (folder / "keys/read.token").read_text().strip()
    plant = tomllib.loads((folder / "plant.toml").read_text())
    host, port = plant["node"][node]["host"], plant["node"][node]["admin_port"]
    url = f"https://{host}:{port}/{path.format(cell=plant['cell'][0]['name'])}"
    # These are our own nodes on loopback, and their keys are thrown away after the run.
    trusting = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    trusting.check_hostname, trusting.verify_mode = False, ssl.CERT_NONE
    direct = urllib.request.ProxyHandler({})
    opener = urllib.request.build_opener(direct, urllib.request.HTTPSHandler(context=trusting))
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {key}"})
    with opener.open(request, timeout=5) as answer:
        answer.read()
