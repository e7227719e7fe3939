"""A node is stopped with SIGTERM while writes lie unread at its own address.

One connection holds 1.2 MB of them, and 100 more connections wait to be accepted with one each. That
happens once in a healthy cell, and once to its last running node, which can commit nothing. All start again.

Right: the chain logs or counts every one of those writes. The control leaves out SIGTERM.
"""

from signal import SIGCONT, SIGSTOP, SIGTERM

from ..accounts import BACKLOG, judge_account, known_writes, leave_unread, make_room
from ..case import Expect, require
from ..modbus import Device, read, write
from ..plant import DEVICE, Plant

BUG = 4010
EXPECT = Expect.SOUND


def run(trigger: bool) -> None:
    Device(DEVICE)
    make_room(None)
    plant = Plant().start_all()
    require(plant.takes(write(1)), "a healthy cell took no write")
    before, sent, stations = known_writes(plant), 0, []
    for node, others in [("a", ""), ("b", "ac")]:
        stations.append(plant.station(node))
        require(stations[-1].ask(read()), "a healthy cell answered no poll")
        for other in others:
            plant.stop(other)
        plant.signal(node, SIGSTOP)
        for count in [BACKLOG] + [1] * 100:
            sent += leave_unread(stations[-1], count)
            stations.append(plant.station(node))
        if trigger:
            plant.signal(node, SIGTERM)
            plant.stop(node, SIGCONT)
            plant.start(node)
        else:
            plant.signal(node, SIGCONT)
        for other in others:
            plant.start(other)
        plant.await_health()
    judge_account(plant, before, sent)
