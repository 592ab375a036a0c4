"""The part of IEC 60870-5-104 that the example outstation and master share. It needs only the standard library."""
import asyncio
import struct
from dataclasses import dataclass, replace

SINGLE_POINT, DOUBLE_POINT, SCALED_VALUE, FLOAT_VALUE, SINGLE_COMMAND, DOUBLE_COMMAND, INTERROGATION = 1, 3, 11, 13, 45, 46, 100
ACTIVATION, CONFIRMATION, DEACTIVATION, DEACTIVATION_CONFIRMATION, TERMINATION = 6, 7, 8, 9, 10
INTERROGATED, UNKNOWN_TYPE, UNKNOWN_COMMON_ADDRESS, UNKNOWN_ADDRESS = 20, 44, 46, 47
NEGATIVE_BIT, SELECT_BIT = 0x40, 0x80
START_BYTE, START_DATA_TRANSFER = 0x68, 0x07
ACTIVATION_BITS = 0x54
SEQUENCE_MODULUS = 1 << 15


@dataclass(frozen=True)
class Message:
    """An ASDU with one information object. cause includes NEGATIVE_BIT."""
    type_id: int
    cause: int
    common_address: int
    address: int
    element: bytes

    def with_cause(self, cause):
        return replace(self, cause=cause)


class Link:
    """One connection. It acknowledges each frame at once, and has no timers and no send window."""

    def __init__(self, reader, writer):
        self.reader, self.writer = reader, writer
        self.send_number = self.receive_number = 0

    def write_frame(self, frame):
        self.writer.write(bytes([START_BYTE, len(frame)]) + frame)

    async def read_frame(self):
        start, length = await self.reader.readexactly(2)
        if start != START_BYTE or length < 4:
            raise ConnectionError(f"invalid frame header {start:#x} {length:#x}")
        return await self.reader.readexactly(length)

    async def start_data_transfer(self):
        self.write_frame(bytes([START_DATA_TRANSFER, 0, 0, 0]))
        await self.read_frame()

    def send_message(self, message):
        header = struct.pack("<HHBBBBH", self.send_number << 1, self.receive_number << 1, message.type_id, 1, message.cause, 0, message.common_address)
        self.write_frame(header + message.address.to_bytes(3, "little") + message.element)
        self.send_number = (self.send_number + 1) % SEQUENCE_MODULUS

    async def receive_messages(self):
        """Yields one Message for each information object, until the peer closes the connection."""
        while True:
            try:
                frame = await self.read_frame()
            except (asyncio.IncompleteReadError, ConnectionResetError):
                return
            if frame[0] & 3 == 3 and frame[0] & ACTIVATION_BITS:
                self.write_frame(bytes([(frame[0] & ACTIVATION_BITS) << 1 | 3, 0, 0, 0]))
            if frame[0] & 1:
                continue
            send_number, _, type_id, object_count, cause, _, common_address = struct.unpack_from("<HHBBBBH", frame)
            if send_number >> 1 != self.receive_number:
                raise ConnectionError(f"N(S) is {send_number >> 1}, expected {self.receive_number}")
            self.receive_number = (self.receive_number + 1) % SEQUENCE_MODULUS
            self.write_frame(struct.pack("<HH", 1, self.receive_number << 1))
            size = (len(frame) - 10) // object_count
            for offset in range(10, len(frame), size):
                yield Message(type_id, cause, common_address, int.from_bytes(frame[offset:offset + 3], "little"), frame[offset + 3:offset + size])
