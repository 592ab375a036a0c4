#!/usr/bin/env python3
"""Sends one double command, with a select, to common address 1 of an IEC 60870-5-104 server on 127.0.0.1.
Usage: master.py PORT ADDRESS on|off

Prints each point and response, and exits with 0 only after a positive activation termination.
"""
import asyncio
import sys

import protocol as p

COMMON_ADDRESS, STATION_INTERROGATION, INVALID_BIT = 1, 20, 0x80
STATE_BY_VALUE = {"off": 1, "on": 2}
SINGLE_POINT_WITH_TIME, SCALED_VALUE_WITH_TIME = 30, 35


async def wait_for_response(messages, request, expected_cause):
    """Prints the points that arrive first, and returns whether the response is positive."""
    async for message in messages:
        if message.type_id in (p.SINGLE_POINT, SINGLE_POINT_WITH_TIME):
            print(f"alarm {message.address}: {'invalid' if message.element[0] & INVALID_BIT else 'on' if message.element[0] & 1 else 'off'}")
        elif message.type_id in (p.SCALED_VALUE, SCALED_VALUE_WITH_TIME):
            print(f"state {message.address}: {'invalid' if message.element[2] & INVALID_BIT else message.element[0]}")
        elif message.type_id == request.type_id and (message.cause == expected_cause or message.cause & p.NEGATIVE_BIT):
            return message.cause == expected_cause
    sys.exit("the server has closed the connection")


async def send_command(port, address, state):
    link = p.Link(*await asyncio.open_connection("127.0.0.1", port))
    await link.start_data_transfer()
    messages = link.receive_messages()
    interrogation = p.Message(p.INTERROGATION, p.ACTIVATION, COMMON_ADDRESS, 0, bytes([STATION_INTERROGATION]))
    select, execute = (p.Message(p.DOUBLE_COMMAND, p.ACTIVATION, COMMON_ADDRESS, address, bytes([state | bit])) for bit in (p.SELECT_BIT, 0))
    for name, request, cause in (
        ("interrogation", interrogation, p.TERMINATION), ("select", select, p.CONFIRMATION), ("execute", execute, p.CONFIRMATION), ("termination", execute, p.TERMINATION),
    ):
        if name != "termination":
            link.send_message(request)
        is_positive = await wait_for_response(messages, request, cause)
        print(f"{name}: {'positive' if is_positive else 'negative'}", flush=True)
        if not is_positive:
            return 1
    return 0


if len(sys.argv) != 4 or not (sys.argv[1] + sys.argv[2]).isdigit() or sys.argv[3] not in STATE_BY_VALUE:
    sys.exit(__doc__)
try:
    sys.exit(asyncio.run(send_command(int(sys.argv[1]), int(sys.argv[2]), STATE_BY_VALUE[sys.argv[3]])))
except (OSError, asyncio.IncompleteReadError) as error:
    sys.exit(f"no connection to port {sys.argv[1]}: {error}")
