# A server that refuses reads during a travel cost a command each time

**Found by.** An independent model's test of the [plan for serial servers](serial-outstation-costs-commands.md), on real processes.

**Symptom.** A Modbus server answered every request with exception 06 during a travel of 3 s. An action that was due 0.5 s after another got a yes and lost its command, three times in three.

**Cause.** Only refused commands showed a serial server, and here the last check was refused first. The travel also measured as zero, since no reading showed it.

**Fix.** A read that is refused until its timeout, while another device travels, marks the server as serial. A refused read extends the measured time of each travel.

**Attempts and alternatives.** The refused read-back of the travelling device itself proves nothing, since a gateway's other units may be free. So it is followed by a read of an idle device, and the commissioning of one slow command shows the server's kind.

**Cost.** One more read for each refused read-back of a travelling device.

**Test.** `TestModbusServerThatHasRefusedReadsDuringATravelIsSerial`.
