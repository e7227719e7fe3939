"""Applications of pymodbus and libmodbus repeat a setpoint. Their node is then killed under a write
that its controller carries out, and each calls again, which its library does under a new id.

The right result is that the log names the first run as the second's `retry_of`, and marks no setpoint.
"""

import contextlib
import ctypes
import logging
import time
from collections.abc import Callable

from pymodbus.client import ModbusTcpClient
from pymodbus.exceptions import ModbusException

from ...blackbox.wire import Frame
from ..case import Expect, require, verdict, within
from ..modbus import Device, usual_answer, write
from ..plant import DEVICE, NODES, PATIENCE, PORT, Plant

BUG = 520
EXPECT = Expect.SOUND
REPEATS, LINK_AND_PROTOCOL = 20, 6
Application = Callable[[int], bool]


def with_pymodbus(host: str) -> Application:
    logging.disable(logging.CRITICAL)
    client = ModbusTcpClient(host, port=PORT, retries=0)

    def call(value: int) -> bool:
        with contextlib.suppress(OSError, ModbusException):
            return not client.write_register(0, value).isError()
        client.close()
        return False

    return call


def with_libmodbus(host: str) -> Application:
    library = ctypes.CDLL("libmodbus.so.5")
    library.modbus_new_tcp.restype = ctypes.c_void_p
    context = ctypes.c_void_p(library.modbus_new_tcp(host.encode(), PORT))
    library.modbus_set_error_recovery(context, LINK_AND_PROTOCOL)
    library.modbus_connect(context)
    return lambda value: bool(library.modbus_write_register(context, 0, value) > 0)


def dose(plant: Plant, device: Device, call: Application, value: int, victim: str | None) -> None:
    def answer(request: Frame) -> bytes | None:
        if victim and request.pdu == write(value) and device.values().count(value) == 1:
            plant.kill(victim)
            plant.start(victim)
        return usual_answer(request)

    device.answer = answer
    setpoint = value + 1
    for _ in range(REPEATS):
        began = time.monotonic()
        # After a slow or missing answer, the same value would rightly be marked.
        if not call(setpoint) or time.monotonic() - began > 0.2:
            setpoint += 1
    # A receipt that dies with its node leaves a mark, so these must reach the chain first.
    within(PATIENCE, lambda: plant.log()[-1]["outcome"] != "pending")
    require(within(PATIENCE, lambda: call(value), 1), "the write was never confirmed")


def run(trigger: bool) -> None:
    device, plant = Device(DEVICE), Plant().start_all()
    doses = {700: (with_pymodbus, False), 800: (with_pymodbus, True), 900: (with_libmodbus, False)}
    for value, (application, at_leader) in doses.items():
        leader = plant.leader()
        node = leader if at_leader else max(set(NODES) - {leader})
        dose(plant, device, application(plant.address(node)), value, node if trigger else None)

    def wrong_marks() -> list[tuple[int, int | None]]:
        first: dict[int, int] = {}
        wrong = []
        for line in plant.log():
            (value,) = line["values"]
            if line["retry_of"] != first.get(value):
                wrong.append((line["index"], line["retry_of"]))
            if value in doses:
                first.setdefault(value, line["index"])
        return wrong

    runs = [device.values().count(value) for value in doses]
    require(min(runs) > trigger, f"the writes ran {runs} times")
    within(PATIENCE, lambda: plant.log()[-1]["outcome"] != "pending")
    verdict(wrong := wrong_marks(), f"runs: {runs}, wrong marks: {wrong}")
