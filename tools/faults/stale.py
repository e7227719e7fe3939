"""Steps that the cases on a node that missed a revision share."""

import socket

from .case import require, within
from .modbus import Address, Station
from .network import inside
from .plant import FILE, FLOOR, Plant


def ask(to: Address, pdu: bytes) -> bytes | None:
    try:
        return Station(to, FLOOR).ask(pdu, 2)
    except OSError:
        return None


def holder(plant: Plant, address: str) -> str:
    def look() -> str | None:
        seats = plant.status()["cells"][0]["addresses"]
        return next((it["holder"] for it in seats if it["address"] == address), None)

    return require(within(60, look), "nobody holds the address")


def apply_past(plant: Plant, node: str, port: int, old: str, new: str) -> socket.socket:
    """Applies revision 2 while another program on `node` has the UDP `port`. Keep the result."""
    with inside(node):
        taken = socket.socket(type=socket.SOCK_DGRAM)
        taken.bind(("0.0.0.0", port))
    require(plant.edit(old, new), "the plant file was refused")
    plant.qgate("apply", FILE, "--reason", "the second", "--force")
    logged = within(30, lambda: any(it.get("revision") == 2 for it in plant.log("--events")))
    require(logged, "the chain lacks the revision")
    return taken


def is_refused_past(plant: Plant, node: str, port: int, old: str, new: str) -> bool:
    """Whether `apply --force` changes nothing while another program on `node` has the TCP `port`."""
    with inside(node):
        taken = socket.create_server(("0.0.0.0", port))
    with taken:
        require(plant.edit(old, new), "the plant file was refused")
        code = plant.qgate("apply", FILE, "--reason", "the second", "--force").returncode
        return code == 2 and all(it.get("revision") != 2 for it in plant.log("--events"))
