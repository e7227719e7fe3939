"""Stations of many habits make lots on a healthy cell, and through a planned stop of the address's holder.
The control leaves that stop out.

The right result is that each habit starts five lots in a row. A busy machine can cost a node its peers'
trust, which is a fault, so each habit has several tries.
"""

import socket
from collections.abc import Callable

from ...blackbox.wire import Frame
from ..case import Expect, verdict
from ..modbus import write
from ..network import inside
from ..plant import FLOOR
from ..recipes import (
    FLOATS,
    INTERLOCK,
    LOTS,
    PANEL,
    SETPOINTS,
    START,
    Server,
    holder,
    own_port,
    running_oven,
)

BUG = 4033
EXPECT = Expect.SOUND
TRIES, LOTS_IN_A_ROW = 5, 5


def run(trigger: bool) -> None:
    plant, _, server = running_oven(FLOATS + INTERLOCK + "udp_stations = true\n")
    panel, refused = Server(host=PANEL), []

    def habit(name: str, makes: Callable[[int], bool], first: Callable[[], object] = bool) -> None:
        def works() -> bool:
            server.make_lot()
            first()
            return all(makes(next(LOTS)) for _ in range(LOTS_IN_A_ROW))

        if not any(works() for _ in range(TRIES)):
            refused.append(name)

    def alone(lot: int, *registers: int) -> bool:
        """Writes these on a connection of their own."""
        other = Server()
        with other.station.sock:
            return all(other.writes(lot, it) for it in registers)

    def by_udp(lot: int) -> bool:
        with inside(FLOOR), socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sock:
            sock.connect(own_port(plant, "a"))
            sock.settimeout(2)
            for register in (*SETPOINTS, START):
                sock.send(Frame(register + 1, 1, write(lot, register)).encode())
                try:
                    sock.recv(99)
                except OSError:
                    return False
        return True

    def move() -> None:
        plant.stop(node := holder(plant))
        plant.start(node)
        plant.await_health()

    habit("further lots on one recipe", server.start)
    habit("only changed setpoints", lambda lot: server.writes(lot, 1) and server.start(lot))
    habit("a panel starts each download", lambda lot: server.download(lot) and panel.start(lot))
    for node in plant.nodes:
        habit(f"a panel at {node} starts further lots", Server(own_port(plant, node), PANEL).start)
    habit("a panel that stays has trimmed", server.start, lambda: panel.writes(7, 0))
    habit(
        "a connection for each write", lambda lot: all(alone(lot, it) for it in (*SETPOINTS, START))
    )
    habit(
        "another connection for the start", lambda lot: alone(lot, *SETPOINTS) and alone(lot, START)
    )
    habit("whole downloads over UDP", by_udp)
    if trigger:
        habit(
            "further lots after a planned move",
            lambda lot: server.start(lot) and panel.start(lot),
            move,
        )
    verdict(refused, f"habits whose starts are refused: {refused}")
