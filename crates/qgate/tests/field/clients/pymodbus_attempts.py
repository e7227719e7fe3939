"""Tries a read and each kind of write: pymodbus_attempts.py HOST PORT OWN_ADDRESS.

It prints the name of each call that was answered.
"""

import sys
from collections.abc import Callable

from pymodbus.client import ModbusTcpClient
from pymodbus.exceptions import ModbusException

host, port, own = sys.argv[1], int(sys.argv[2]), sys.argv[3]
client = ModbusTcpClient(host, port=port, timeout=0.5, retries=0, source_address=(own, 0))
calls: dict[str, Callable[[], object]] = {
    "read": lambda: client.read_holding_registers(40),
    "register": lambda: client.write_register(40, 1),
    "registers": lambda: client.write_registers(40, [1, 2]),
    "coil": lambda: client.write_coil(0, True),
    "mask": lambda: client.mask_write_register(address=40, and_mask=0, or_mask=1),
    "read-write": lambda: client.readwrite_registers(read_count=1, write_address=40, values=[1]),
    "restart": lambda: client.diag_restart_communication(toggle=False),
}
for name, call in calls.items():
    try:
        call()
        print(name)
    except ModbusException:
        client.close()
