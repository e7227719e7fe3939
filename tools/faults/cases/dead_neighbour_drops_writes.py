"""Two machines share the address of a NAT router. One that has many connections is switched off,
while the other keeps writing.

The right result is that every write is confirmed.
"""

import time

from ..abandoning import SCREEN, Abandoning
from ..case import Expect, shell, take_priority
from ..modbus import Station, write
from ..network import lose, plug
from ..plant import PORT

BUG = 319
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    take_priority()
    site = Abandoning()
    plug(SCREEN, "10.7.0.1/24", "office", "eth1")
    nat = "chain out { type nat hook postrouting priority 100; oifname eth0 masquerade; };"
    shell(f"echo 1 > /proc/sys/net/ipv4/ip_forward; nft 'table ip nat {{ {nat} }}'", SCREEN)
    for number, host in enumerate(("server", "panel"), 2):
        plug(host, f"10.7.0.{number}/24", "office")
        shell("ip route add default via 10.7.0.1", host)
    to = (site.plant.address("a"), PORT)

    def count_lost() -> int:
        lose()
        idle = [Station(to, "server") for _ in range(20)]
        panel, lost = Station(to, "panel"), 0
        time.sleep(0.3)
        if trigger:
            lose('iifname "server-eth0"', 'oifname "server-eth0"')
        for _ in range(30):
            lost += not panel.ask(write(2), wait=1)
            time.sleep(0.05)
        for station in [*idle, panel]:
            station.sock.close()
        return lost

    site.judge_rounds(count_lost)
