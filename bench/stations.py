"""Times the outage of real Modbus clients when the holder of their floating address fails.

Run `python3 -m bench.stations target/release/qgate` as root. It needs pymodbus, libmodbus, mbpoll
and `npm ci`. Each client writes and reads back in a loop, and simply calls again after an error.
An outage is the longest time between two of its successes.
"""

import argparse
import asyncio
import contextlib
import ctypes
import itertools
import json
import logging
import os
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from pymodbus.client import AsyncModbusTcpClient, ModbusTcpClient
from pymodbus.exceptions import ModbusException

from tools.blackbox.wire import READ, Frame
from tools.faults.case import background, on, require, shell, within
from tools.faults.modbus import Device
from tools.faults.network import plug
from tools.faults.plant import FLOOR, NETWORK_DEVICE, NODES, Plant, cell, controller

ROOT = Path(__file__).resolve().parent.parent
ISOLATED = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
PREPARE = "mount -t tmpfs run /run; mount -t tmpfs shm /dev/shm; ip link set lo up"
FLOATING, PORT = "10.9.0.100", 502
#: The seconds between a client's steps, and those for which it is watched after the fault.
GAP, WATCH = 0.005, 20
FAULTS = ["kill", "power cut", "pause of 2 s"]
NODE_STATION = f"node crates/qgate/tests/field/clients/node_station.js {FLOATING} {PORT} $REGISTER"
MBPOLL = f"mbpoll -0 -q -r $REGISTER {FLOATING}"


def in_python(call: str) -> str:
    return f"{sys.executable} -uBc 'from bench.stations import *; {call}'"


#: Each command prints a line that starts with `ok` for each success. mbpoll's has the register.
CLIENTS = {
    "pymodbus, defaults": in_python("pymodbus()"),
    "pymodbus, timeout=0.5, retries=0": in_python("pymodbus(timeout=0.5, retries=0)"),
    "the same, close() after an error": in_python("pymodbus(True, timeout=0.5, retries=0)"),
    "pymodbus async, defaults": in_python("asyncio.run(pymodbus_async())"),
    "pymodbus async, timeout=0.5, retries=0": in_python(
        "asyncio.run(pymodbus_async(timeout=0.5, retries=0))"
    ),
    "libmodbus, defaults": in_python("libmodbus()"),
    "libmodbus, error recovery": in_python("libmodbus(recovers=True)"),
    "libmodbus, connects after an error": in_python("libmodbus(reconnects=True)"),
    "mbpoll -l 11, reading": f"stdbuf -oL {MBPOLL} -l 11",
    "mbpoll -1 in a loop, reading": f"while sleep {GAP}; do {MBPOLL} -1; done",
    "modbus-serial, defaults, connects after an error": f"TIMEOUT_MS=0 {NODE_STATION}",
    "the same, setTimeout(500)": f"TIMEOUT_MS=500 {NODE_STATION}",
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("qgate", type=Path)
    parser.add_argument("--repeats", type=int, default=3)
    args = parser.parse_args()
    os.environ["QGATE"] = str(args.qgate.resolve())
    columns = [[isolated(fault) for _ in range(args.repeats)] for fault in FAULTS]
    print("| client's outage in seconds |", " | ".join(FAULTS), "|")
    print("| --- " * (1 + len(FAULTS)) + "|")
    for name in CLIENTS:
        cells = [", ".join(run[name] for run in runs) for runs in columns]
        print(f"| {name} |", " | ".join(cells), "|")


def isolated(fault: str) -> dict[str, str]:
    """Measures in namespaces of its own, which take the nodes and the clients along as they end."""
    command = [*ISOLATED, "sh", "-ec", f"{PREPARE}; " + in_python(f'measure("{fault}")')]
    done = subprocess.run(command, check=False, cwd=ROOT, text=True, stdout=subprocess.PIPE)
    if done.returncode:
        sys.exit(done.stdout)
    return dict(json.loads(done.stdout))


def measure(fault: str) -> None:
    plug("oven", f"{NETWORK_DEVICE[0]}/24")
    Device(NETWORK_DEVICE, "oven").answer = registers()
    oven = controller(address=NETWORK_DEVICE, settings=f'floating_address = "{FLOATING}"')
    cells = cell(settings='source_address = "10.9.0.101"', controllers=oven)
    plant = Plant(cells, settings="", on_network=True).start_all()
    successes = {name: watch(command, n) for n, (name, command) in enumerate(CLIENTS.items())}
    require(within(30, lambda: all(successes.values())), "a client never worked")
    time.sleep(3)

    holder = next(node for node in NODES if f"{FLOATING}/" in shell("ip address", node))
    failed_at = time.monotonic()
    if fault == "power cut":
        shell(f"ip link set {holder}-eth0 down")
    if fault == "pause of 2 s":
        plant.signal(holder, SIGSTOP)
        time.sleep(2)
        plant.signal(holder, SIGCONT)
    else:
        plant.kill(holder)
    time.sleep(WATCH)
    print(json.dumps({name: outage(times, failed_at) for name, times in successes.items()}))


def registers() -> Callable[[Frame], bytes]:
    held: dict[bytes, bytes] = {}

    def answer(request: Frame) -> bytes:
        address = request.pdu[1:3]
        if request.pdu[0] == READ:
            return bytes([READ, 2]) + held.get(address, bytes(2))
        held[address] = request.pdu[3:5]
        return request.pdu

    return answer


def watch(command: str, register: int) -> list[float]:
    """Starts a client, and returns the growing list of the times of its successes."""
    client = subprocess.Popen(
        [*on(FLOOR), "sh", "-c", f"export REGISTER={register}; {command}"],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )
    lines, times = require(client.stdout, "no pipe"), []

    def note() -> None:
        for line in lines:
            if line.startswith(("ok", f"[{register}]:")):
                times.append(time.monotonic())

    background(note)
    return times


def outage(successes: list[float], failed_at: float) -> str:
    if successes[-1] < time.monotonic() - 1:
        return "for good" if successes[-1] > failed_at - 1 else "failed earlier"
    return f"{max(b - a for a, b in itertools.pairwise(successes) if b > failed_at):.2f}"


def pymodbus(closes: bool = False, timeout: float = 3, retries: int = 3) -> None:
    logging.disable()
    client = ModbusTcpClient(FLOATING, port=PORT, timeout=timeout, retries=retries)
    register = int(os.environ["REGISTER"])
    for value in range(1, 1 << 16):
        try:
            client.write_register(register, value)
            report(client.read_holding_registers(register).registers == [value])
        except (ModbusException, OSError):
            if closes:
                client.close()
        time.sleep(GAP)


async def pymodbus_async(timeout: float = 3, retries: int = 3) -> None:
    logging.disable()
    client = AsyncModbusTcpClient(FLOATING, port=PORT, timeout=timeout, retries=retries)
    register = int(os.environ["REGISTER"])
    await client.connect()
    for value in range(1, 1 << 16):
        with contextlib.suppress(ModbusException, OSError):
            await client.write_register(register, value)
            report((await client.read_holding_registers(register)).registers == [value])
        await asyncio.sleep(GAP)


def libmodbus(recovers: bool = False, reconnects: bool = False) -> None:
    link_and_protocol = 2 | 4
    library = ctypes.CDLL("libmodbus.so.5")
    library.modbus_new_tcp.restype = ctypes.c_void_p
    client = ctypes.c_void_p(library.modbus_new_tcp(FLOATING.encode(), PORT))
    register, held = int(os.environ["REGISTER"]), ctypes.c_uint16()
    library.modbus_set_error_recovery(client, link_and_protocol if recovers else 0)
    library.modbus_connect(client)
    for value in range(1, 1 << 16):
        is_read = (
            library.modbus_write_register(client, register, value) == 1
            and library.modbus_read_registers(client, register, 1, ctypes.byref(held)) == 1
        )
        report(is_read and held.value == value)
        if reconnects and not is_read:
            library.modbus_close(client)
            library.modbus_connect(client)
        time.sleep(GAP)


def report(is_right: bool) -> None:
    print("ok" if is_right else "failed")


if __name__ == "__main__":
    main()
