#!/usr/bin/python3
"""Serves two simulated breakers, Modbus units 1 and 2, on 127.0.0.1. Usage: modbus_breakers.py PORT

Needs Debian 12's python3-pymodbus and python3-serial-asyncio. Prints its address, then each command.

coil 0, 1               write 1 to open, to close
holding register 0      write 1 to open, 2 to close
discrete input 0, 1     1 while open, while closed; both are 0 during travel
input register 0        the same as bits 0 and 1; bit 8 is always set
discrete input 2        1 while under remote control
coil 10, 11             faults: while 1, the breaker is stuck, is under local control
"""
import asyncio
import logging
import sys

from pymodbus.datastore import ModbusServerContext, ModbusSlaveContext
from pymodbus.datastore import ModbusSequentialDataBlock
from pymodbus.server.async_io import ModbusTcpServer

TRAVEL_SECONDS = 0.1
TABLE_SIZE = 16
STUCK_COIL, LOCAL_COIL = 10, 11
READ_COILS, READ_DISCRETE_INPUTS, READ_INPUT_REGISTERS, WRITE_COIL, WRITE_REGISTER = 1, 2, 4, 5, 6
POSITION_BY_WRITE = {(WRITE_COIL, 0, 1): "open", (WRITE_COIL, 1, 1): "closed", (WRITE_REGISTER, 0, 1): "open", (WRITE_REGISTER, 0, 2): "closed"}


class Breaker(ModbusSlaveContext):
    def __init__(self, unit):
        tables = {name: ModbusSequentialDataBlock(0, [0] * TABLE_SIZE) for name in ("co", "di", "hr", "ir")}
        super().__init__(zero_mode=True, **tables)
        self.unit = unit
        self.set_position("open")
        self.setValues(WRITE_COIL, LOCAL_COIL, [0])

    def set_position(self, position):
        is_open, is_closed = position == "open", position == "closed"
        self.setValues(READ_DISCRETE_INPUTS, 0, [is_open, is_closed])
        self.setValues(READ_INPUT_REGISTERS, 0, [0x100 | is_open | is_closed << 1])

    def setValues(self, function_code, address, values):
        super().setValues(function_code, address, values)
        if (function_code, address) == (WRITE_COIL, LOCAL_COIL):
            self.setValues(READ_DISCRETE_INPUTS, 2, [not values[0]])
        position = POSITION_BY_WRITE.get((function_code, address, values[0]))
        if position is None:
            return
        print(f"unit {self.unit}: {position}", flush=True)
        if not any(self.getValues(READ_COILS, STUCK_COIL, 2)):
            self.set_position(None)
            asyncio.get_running_loop().call_later(TRAVEL_SECONDS, self.set_position, position)


async def serve_breakers(port):
    context = ModbusServerContext({unit: Breaker(unit) for unit in (1, 2)}, single=False)
    server = ModbusTcpServer(context, address=("127.0.0.1", port), allow_reuse_address=True)
    task = asyncio.create_task(server.serve_forever())
    await asyncio.wait([task, server.serving], return_when=asyncio.FIRST_COMPLETED)
    if not task.done():
        print("%s:%d" % server.server.sockets[0].getsockname(), flush=True)
    await task


if len(sys.argv) != 2 or not sys.argv[1].isdigit():
    sys.exit(__doc__)
logging.disable(logging.ERROR)  # pymodbus logs each closed connection as an error.
asyncio.run(serve_breakers(int(sys.argv[1])))
