#!/usr/bin/env python3
"""Serves one simulated bay as an IEC 60870-5-104 outstation on 127.0.0.1. Usage: outstation.py PORT [FAULT_FILE]

Prints its address, then each executed command. The common address is 1, and every command needs a select.

Q1, a breaker            double point 101, double command 1001
Q8, an earthing switch   double point 102, single command 1002
single point 201         on while under remote control
float value 401          the line's voltage: 11 kV while Q1 is closed, else 0

FAULT_FILE may hold the words stuck (nothing moves), local (commands are refused) and invalid (the quality of all points).
"""
import asyncio
import struct
import sys
from pathlib import Path

import protocol as p

COMMON_ADDRESS = 1
TRAVEL_SECONDS = 0.1
INTERMEDIATE, OPEN, CLOSED = 0, 1, 2
INVALID_BIT = 0x80
DEVICE_BY_COMMAND = {(p.DOUBLE_COMMAND, 1001): "Q1", (p.SINGLE_COMMAND, 1002): "Q8"}
positions = {"Q1": OPEN, "Q8": OPEN}


def has_fault(name):
    return len(sys.argv) > 2 and Path(sys.argv[2]).exists() and name in Path(sys.argv[2]).read_text().split()


def answer_interrogation(link, request):
    quality = INVALID_BIT if has_fault("invalid") else 0
    link.send_message(request.with_cause(p.CONFIRMATION))
    for type_id, address, element in (
        (p.DOUBLE_POINT, 101, bytes([positions["Q1"] | quality])),
        (p.DOUBLE_POINT, 102, bytes([positions["Q8"] | quality])),
        (p.SINGLE_POINT, 201, bytes([(not has_fault("local")) | quality])),
        (p.FLOAT_VALUE, 401, struct.pack("<fB", 11 if positions["Q1"] == CLOSED else 0, quality)),
    ):
        link.send_message(p.Message(type_id, request.element[0], COMMON_ADDRESS, address, element))
    link.send_message(request.with_cause(p.TERMINATION))


def execute_command(link, request, device):
    target = request.element[0] & 3 if request.type_id == p.DOUBLE_COMMAND else OPEN + (request.element[0] & 1)
    print(f"{device}: {'closed' if target == CLOSED else 'open'}", flush=True)
    link.send_message(request.with_cause(p.CONFIRMATION))
    if has_fault("stuck"):
        link.send_message(request.with_cause(p.TERMINATION | p.NEGATIVE_BIT))
        return

    def finish_travel():
        positions[device] = target
        link.send_message(request.with_cause(p.TERMINATION))

    if positions[device] != target:
        positions[device] = INTERMEDIATE
    asyncio.get_running_loop().call_later(TRAVEL_SECONDS, finish_travel)


async def serve_master(reader, writer):
    link, selection = p.Link(reader, writer), None
    async for request in link.receive_messages():
        device = DEVICE_BY_COMMAND.get((request.type_id, request.address))
        if request.common_address != COMMON_ADDRESS:
            link.send_message(request.with_cause(p.UNKNOWN_COMMON_ADDRESS | p.NEGATIVE_BIT))
        elif request.type_id == p.INTERROGATION:
            answer_interrogation(link, request)
        elif request.type_id not in (p.SINGLE_COMMAND, p.DOUBLE_COMMAND):
            link.send_message(request.with_cause(p.UNKNOWN_TYPE | p.NEGATIVE_BIT))
        elif device is None:
            link.send_message(request.with_cause(p.UNKNOWN_ADDRESS | p.NEGATIVE_BIT))
        else:
            selected, selection = selection, None
            if request.cause == p.DEACTIVATION:
                link.send_message(request.with_cause(p.DEACTIVATION_CONFIRMATION))
            elif has_fault("local"):
                link.send_message(request.with_cause(p.CONFIRMATION | p.NEGATIVE_BIT))
            elif request.element[0] & p.SELECT_BIT:
                selection = device, request.element[0] & ~p.SELECT_BIT
                link.send_message(request.with_cause(p.CONFIRMATION))
            elif selected == (device, request.element[0]):
                execute_command(link, request, device)
            else:
                link.send_message(request.with_cause(p.CONFIRMATION | p.NEGATIVE_BIT))
    writer.close()


async def serve_bay(port):
    server = await asyncio.start_server(serve_master, "127.0.0.1", port)
    print("%s:%d" % server.sockets[0].getsockname(), flush=True)
    await server.serve_forever()


if len(sys.argv) not in (2, 3) or not sys.argv[1].isdigit():
    sys.exit(__doc__)
asyncio.run(serve_bay(int(sys.argv[1])))
