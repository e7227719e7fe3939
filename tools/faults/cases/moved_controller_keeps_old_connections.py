"""A retrofit's controller has two stations' connections as its cable is moved. One station then sends
a request. The other stays silent, and the controller sends it keepalives.

The right result is that both connections end within seconds, as they would if the stations had closed.
"""

import socket

from ..case import Expect, require, shell, verdict, within
from ..modbus import Device, Station, read
from ..plant import FLOOR, NODES, PATIENCE
from ..retrofit import PLACES, retrofit

BUG, EXPECT = 2805, Expect.SOUND


def run(trigger: bool) -> None:
    plant = retrofit(oven="")
    device = Device(PLACES["oven"], "oven")
    shell("ip link set oven-eth0 master front")
    stations = [Station(PLACES["oven"], FLOOR) for _ in range(2)]
    require(all(it.ask(read(), PATIENCE) for it in stations), "a direct poll failed")
    connections = [it.connection for it in device.receipts]
    for node in NODES:
        plant.start(node)
    require(
        within(PATIENCE, lambda: "Retrofit in progress" in str(plant.status())),
        "the nodes don't see the oven",
    )
    if not trigger:
        for it in stations:
            it.sock.close()
    shell(
        "ip link set oven-eth0 down master isolated; bridge link set dev oven-eth0 isolated on;"
        "ip link set oven-eth0 up"
    )
    plant.await_health()
    if trigger:
        stations[0].send(read())
        connections[1].setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
        connections[1].setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 5)
        connections[1].setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    within(20, lambda: all(it.fileno() < 0 for it in connections))
    left = [it.fileno() >= 0 for it in connections]
    verdict(any(left), f"still open, by the station that asks and the silent one: {left}")
