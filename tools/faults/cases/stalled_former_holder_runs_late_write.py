"""A floating address moves by plan, and a station hears of that only 300 ms later. Meanwhile it sends
a write to the former holder, which has stalled (control: which passes it on). Its TCP then repeats
that write to the new holder.

The right result is that the write doesn't run after its deadline.
"""

import json
import socket
import subprocess
import time
from signal import SIGCONT, SIGSTOP, SIGTERM

from ..case import Expect, require, shell, verdict, within
from ..modbus import Device, Station, read, write
from ..network import inside, lose, plug
from ..plant import FLOOR, NETWORK_DEVICE, NODES, PATIENCE, Plant, cell, controller

BUG, EXPECT = 2900, Expect.SOUND
FLOATING = ("10.9.0.50", 502)
ETH_P_ARP = 0x806
DEAF_FOR = 0.3


def start_ip() -> subprocess.Popen[str]:
    """It takes some milliseconds to start, and then acts at once."""
    return subprocess.Popen(["ip", "-n", FLOOR, "-batch", "-"], stdin=subprocess.PIPE, text=True)


def send_to(mac: str, ip: subprocess.Popen[str]) -> None:
    ip.communicate(f"neigh replace {FLOATING[0]} lladdr {mac} dev eth0 nud permanent\n")


def next_holder(arp: socket.socket, former: str) -> str:
    while True:
        packet = arp.recv(99)
        mac = packet[22:28].hex(":")
        if socket.inet_ntoa(packet[28:32]) == FLOATING[0] and mac != former:
            return mac


def attempt(
    plant: Plant, device: Device, value: int, stalls: bool, deaf_for: float, rest: float
) -> list[float] | None:
    """How long after its sending the write ran, unless the connection didn't outlast the move."""
    station = Station(FLOATING, FLOOR)
    if not station.ask(read()):
        return None
    mac = json.loads(shell(f"ip -j neigh show {FLOATING[0]}", FLOOR))[0]["lladdr"]
    former = next(it for it in NODES if mac in shell("ip link", it))
    send_to(mac, start_ip())
    ip = start_ip()
    # The station discards the former holder's acknowledgements once it has had a reply from the new one.
    lose(f'iifname "{former}-eth0" ip saddr {FLOATING[0]}')
    with (
        inside(FLOOR),
        socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ARP)) as arp,
    ):
        arp.settimeout(PATIENCE)
        plant.signal(former, SIGTERM)
        mac = next_holder(arp, mac)
    if stalls:
        plant.signal(former, SIGSTOP)
    sent_at = time.time()
    station.send(write(value))
    time.sleep(deaf_for)
    send_to(mac, ip)
    # A further request would show the gap.
    time.sleep(rest)
    has_lasted = within(5, lambda: station.ask(write(0), 1) == write(0))
    plant.signal(former, SIGCONT)
    plant.stop(former)
    lose()
    shell(f"ip neigh del {FLOATING[0]} dev eth0", FLOOR)
    runs = [it.time - sent_at for it in device.receipts if it.frame.pdu == write(value)]
    if runs or has_lasted:
        return runs
    plant.start(former)
    plant.await_health()
    return None


def judge_move(
    deadline_ms: int, stalls: bool, deaf_for: float, rest: float = 0, route: str = ""
) -> None:
    plug("plc", f"{NETWORK_DEVICE[0]}/24")
    device = Device(NETWORK_DEVICE, "plc")
    oven = controller(address=NETWORK_DEVICE, settings=f'floating_address = "{FLOATING[0]}"')
    settings = f"deadline_ms = {deadline_ms}\nstation_timeout_ms = 2000"
    plant = Plant(cell(controllers=oven), settings, on_network=True).start_all()
    shell(f"ip route add {FLOATING[0]} dev eth0 {route}", FLOOR)
    for value in range(1, 11):
        try:
            runs = attempt(plant, device, value, stalls, deaf_for, rest)
        except ConnectionRefusedError:
            time.sleep(0.5)
            continue
        if runs is not None:
            verdict(any(it > deaf_for for it in runs), f"the write ran after {runs} s")
    require(False, "no connection outlasted its move")


def run(trigger: bool) -> None:
    judge_move(200, trigger, DEAF_FOR)
