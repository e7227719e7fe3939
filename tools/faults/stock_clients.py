"""The real libmodbus, pymodbus and modbus-serial on the screen's host. Each waits for 500 ms."""

import contextlib
import ctypes
import json
import logging
import subprocess
from typing import Any

from pymodbus.client import ModbusTcpClient, ModbusUdpClient
from pymodbus.exceptions import ModbusException

from .abandoning import SCREEN
from .case import on, require
from .modbus import Address
from .network import inside


class Libmodbus:
    """One connection, with the library's defaults."""

    def __init__(self, to: Address) -> None:
        self.library = ctypes.CDLL("libmodbus.so.5")
        self.library.modbus_new_tcp.restype = ctypes.c_void_p
        self.context = ctypes.c_void_p(self.library.modbus_new_tcp(to[0].encode(), to[1]))
        with inside(SCREEN):
            require(self._succeeds("modbus_connect"), "libmodbus has no connection")

    def poll(self, register: int = 10) -> bool:
        return self._succeeds("modbus_read_registers", register, 1, (ctypes.c_uint16 * 1)())

    def write(self, value: int, register: int = 0) -> bool:
        return self._succeeds("modbus_write_register", register, value)

    def close(self) -> None:
        self.library.modbus_close(self.context)

    def _succeeds(self, function: str, *arguments: object) -> bool:
        return bool(self.library[function](self.context, *arguments) >= 0)


class Pymodbus:
    """It connects again whenever it has lost its connection."""

    def __init__(
        self, to: Address, host: str = SCREEN, is_udp: bool = False, retries: int = 0
    ) -> None:
        logging.disable(logging.CRITICAL)
        kind = ModbusUdpClient if is_udp else ModbusTcpClient
        self.host, self.client = host, kind(to[0], port=to[1], timeout=0.5, retries=retries)

    def poll(self, register: int = 10) -> bool:
        with inside(self.host), contextlib.suppress(ModbusException, OSError):
            return not self.client.read_holding_registers(register).isError()
        return False

    def write(self, value: int, register: int = 0) -> bool:
        with inside(self.host), contextlib.suppress(ModbusException, OSError):
            return not self.client.write_register(register, value).isError()
        return False

    def close(self) -> None:
        self.client.close()


def modbus_serial(to: Address, script: str) -> Any:
    """Runs `script`, in which `await connect()` gives a new client, and returns its result."""
    program = f"""
        const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));
        const connect = async () => {{
            const client = new (require("modbus-serial"))();
            await client.connectTCP("{to[0]}", {{ port: {to[1]} }});
            client.setTimeout(500);
            return client;
        }};
        const succeeds = (call) => Promise.race([call.then(() => true, () => false), sleep(600)]);
        (async () => {{ {script} }})()
            .then((result) => {{ console.log(JSON.stringify(result ?? null)); process.exit(0); }});"""
    command = [*on(SCREEN), "node", "-e", program]
    done = subprocess.run(command, check=False, capture_output=True, text=True, timeout=200)
    require(done.returncode == 0, f"modbus-serial failed: {done.stderr}")
    return json.loads(done.stdout)
