"""A retrofitted oven and a laptop send each other datagrams that need two frames. Then a revision
passes two more ports, other software puts a routing rule first, and a revision ends all passing.

The right result is that they arrive while their ports are listed, that no short one reaches a
node's own service, and that no rule for UDP is left at the end.
"""

import contextlib
from functools import partial

from ..case import Expect, require, shell, verdict, within
from ..datagrams import bound, passes
from ..modbus import Device
from ..plant import FILE, FLOOR, NODES, PATIENCE
from ..retrofit import PLACES, retrofit

BUG, EXPECT = 1355, Expect.SOUND
OVEN, LAPTOP = PLACES["oven"][0], "10.9.0.20"


def listing(*ports: int) -> str:
    inward = ", ".join(f'{{ udp = {it}, stations = ["laptop"] }}' for it in ports)
    outward = ", ".join(f'"{LAPTOP} udp {it}"' for it in ports)
    return f"pass = [{inward}]\nmay_reach = [{outward}]\n"


def run(trigger: bool) -> None:
    plant = retrofit(oven=f'{listing(514)}[[station]]\nname = "laptop"\nhosts = ["{LAPTOP}"]')
    Device(PLACES["oven"], "oven")
    oven, laptop = bound("oven", ("", 0)), bound(FLOOR, ("", 0))
    ways = {
        port: [(oven, bound(FLOOR, (LAPTOP, port))), (laptop, bound("oven", (OVEN, port)))]
        for port in (514, 515)
    }
    services = [bound(node, ("", 999)) for node in NODES]
    plant.start_all()
    require(within(PATIENCE, partial(passes, *ways[514][0])), "nothing passes")
    length = 1473 if trigger else 1472

    def demand_arrival(when: str, *ports: int) -> None:
        for way in (way for port in ports for way in ways[port]):
            if not all(within(20, partial(passes, *way, it)) for it in (50, length)):
                verdict(True, f"{when}, datagrams to {way[1].getsockname()} are lost")

    demand_arrival("at first", 514)
    plant.edit(listing(514), listing(514, 515))
    plant.succeed("apply", FILE, "--reason", "more")
    demand_arrival("with more ports", 514, 515)
    for node in NODES:
        shell("ip rule add priority 50 lookup main", node)
        require(within(PATIENCE, partial(lacks_rule, node, "183:")), "the rules stayed behind")
    demand_arrival("after another rule", 514, 515)
    laptop.sendto(b"stray", (OVEN, 999))
    for service in services:
        with contextlib.suppress(TimeoutError):
            verdict(service.recv(9), "a node's own service got a datagram for the oven")
    plant.edit(listing(514, 515), "")
    plant.succeed("apply", FILE, "--reason", "none")
    is_clean = within(20, lambda: all(lacks_rule(node, "udp") for node in NODES))
    verdict(not is_clean, f"datagrams of {length} bytes arrive, and their rules go: {is_clean}")


def lacks_rule(node: str, words: str) -> bool:
    return words not in shell("ip rule", node)
