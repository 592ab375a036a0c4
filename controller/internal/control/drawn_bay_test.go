package control

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/grid-x/modbus"
)

// This file is the equipment of TestDrawnEquipment: the switches Q1 to Q3, the earthing switch Q4 and a line's meter, behind one server.

const (
	baySwitchCount        = 4
	earthingSwitch        = 4
	meterUnit             = 5
	selectTimeout         = 20 * time.Second
	idleConnectionTimeout = 30 * time.Second
)

// bayTraits are constant.
type bayTraits struct {
	usesIEC104   bool
	responseTime time.Duration
	travelTimes  [baySwitchCount + 1]time.Duration
	// showsTravel means that a travelling switch is in no position, and not in its old one.
	showsTravel bool
	// isSerial means that a command is refused while a switch travels.
	isSerial             bool
	acceptsOneConnection bool
	// These apply to Modbus.
	hasPulse  bool
	busyShare float64
	// refusesReads means that a serial server also refuses reads while a switch travels.
	refusesReads bool
	// commandDelay precedes the execution of each command, and its response.
	commandDelay time.Duration
	// These apply to IEC 104.
	isDirect, terminates, repeatsUnacknowledged bool
	confirmationDelay                           time.Duration
	// hasSecondUnit puts Q3 at the common address 2, which runs its commands independently of the others.
	hasSecondUnit bool
	// isSecondUnitParallel puts Q4 there too, and lets their commands overlap.
	isSecondUnitParallel bool
	// queuesMessages leaves the responses to interrogations of the common address 1 in the bay's queue.
	queuesMessages bool
}

func drawOne[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func drawBayTraits(random *rand.Rand) bayTraits {
	const millisecond = time.Millisecond
	traits := bayTraits{
		usesIEC104: drawOne(random, false, true), responseTime: drawOne(random, millisecond, 10*millisecond, 40*millisecond), showsTravel: drawOne(random, false, true),
		isSerial: drawOne(random, false, false, true), hasPulse: drawOne(random, false, true), busyShare: drawOne(random, 0, 0, 0.03),
		isDirect: drawOne(random, false, true), terminates: drawOne(random, false, true, true), acceptsOneConnection: drawOne(random, false, true),
		repeatsUnacknowledged: drawOne(random, false, true), confirmationDelay: drawOne(random, 0, 0, 0, 200*millisecond, 700*millisecond),
	}
	if !traits.usesIEC104 {
		traits.confirmationDelay = 0
	}
	for index := range traits.travelTimes {
		traits.travelTimes[index] = drawOne(random, 50*millisecond, 50*millisecond, 300*millisecond, 3*time.Second)
	}
	return traits
}

// bayCommand is a command that a switch has executed.
type bayCommand struct {
	at                time.Time
	unit              int
	isClose           bool
	isEarthed, isLive bool
}

type baySwitch struct {
	// isClosed is the position at arrivesAt.
	isClosed, wasClosed bool
	arrivesAt           time.Time
	isLocal             bool
	coils               [2]bool
}

// bay is safe for concurrent use. It holds its mutex during no wait.
type bay struct {
	bayTraits
	bus chan struct{}

	mutex    sync.Mutex
	random   *rand.Rand
	switches [baySwitchCount + 1]baySwitch
	commands []bayCommand
	// isFedRemotely makes the line live. hasMeterFailed makes it read 0.
	isFedRemotely, hasMeterFailed bool
	// The next command is held for commandHoldTime with no response, and the next select is confirmed after selectDelay.
	commandHoldTime, selectDelay time.Duration
	// Until outageEndsAt, each interrogation ends its connection. unacknowledged is the response to the first.
	outageEndsAt    time.Time
	unacknowledged  []rawASDU
	selectedUnit    int
	selectedAt      time.Time
	connectionCount int
	// busyUnit, unless 0, refuses every Modbus request.
	busyUnit int
	// queue has the messages that wait for lastLink, the link of the last request.
	queue    []rawASDU
	lastLink *outstationLink
}

func (b *bay) update(edit func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	edit()
}

func (b *bay) getCommonAddress(unit int) int {
	if b.hasSecondUnit && unit == 3 || b.isSecondUnitParallel && unit >= 3 {
		return 2
	}
	return 1
}

func (b *bay) formatConfig(address string) string {
	text := "equipment:\n"
	for unit := 1; unit <= baySwitchCount; unit++ {
		if b.usesIEC104 {
			text += fmt.Sprintf(`  Q%[1]d: {iec104: {address: %[2]q, common_address: %[4]d, ready: [{single_point: 2%[1]d, value: on}], positions: {
      open: {command: {double_command: 1%[1]d, value: off, direct: %[3]t}, status: [{double_point: %[1]d, value: off}]},
      closed: {command: {double_command: 1%[1]d, value: on, direct: %[3]t}, status: [{double_point: %[1]d, value: on}]}}}}
`, unit, address, b.isDirect, b.getCommonAddress(unit))
			continue
		}
		text += fmt.Sprintf(`  Q%[1]d: {modbus: {address: %[2]q, unit: %[1]d, ready: [{discrete_input: 2, value: 1}], positions: {
      open: {command: {coil: 0, value: 1, pulse: %[3]s}, status: [{discrete_input: 0, value: 1}, {discrete_input: 1, value: 0}]},
      closed: {command: {coil: 1, value: 1, pulse: %[3]s}, status: [{discrete_input: 0, value: 0}, {discrete_input: 1, value: 1}]}}}}
`, unit, address, map[bool]string{false: "0s", true: "200ms"}[b.hasPulse])
	}
	if b.usesIEC104 {
		return text + fmt.Sprintf(`  line: {iec104: {address: %q, common_address: 1, ready: [{single_point: 25, value: on}], positions: {
      dead: {status: [{float_value: 5, max: 0.5}]}, live: {status: [{float_value: 5, min: 9}]}}}}
`, address)
	}
	return text + fmt.Sprintf(`  line: {modbus: {address: %q, unit: 5, ready: [{discrete_input: 0, value: 1}, {discrete_input: 2, value: 1}], positions: {
      dead: {status: [{input_register: 0, max: 1}]}, live: {status: [{input_register: 0, min: 9}]}}}}
`, address)
}

// The methods from here to serve require the mutex.

// readContacts returns 1 for open, 2 for closed and 0 for neither.
func (b *bay) readContacts(unit int) byte {
	isClosed := b.switches[unit].isClosed
	if time.Now().Before(b.switches[unit].arrivesAt) {
		if isClosed = b.switches[unit].wasClosed; b.showsTravel {
			return 0
		}
	}
	return map[bool]byte{false: 1, true: 2}[isClosed]
}

func (b *bay) isLive() bool {
	return b.isFedRemotely || b.readContacts(1) == 2 || b.readContacts(2) == 2
}

func (b *bay) readVoltage() byte { return map[bool]byte{true: 11}[b.isLive() && !b.hasMeterFailed] }

func (b *bay) isReady(unit int) bool {
	return unit == meterUnit && !b.hasMeterFailed || unit != meterUnit && !b.switches[unit].isLocal
}

func (b *bay) isBusy(unit int) bool {
	if b.isSecondUnitParallel && unit >= 3 {
		return false
	}
	for otherUnit, other := range b.switches {
		if b.isSerial && b.getCommonAddress(otherUnit) == b.getCommonAddress(unit) && time.Now().Before(other.arrivesAt) {
			return true
		}
	}
	return false
}

func (b *bay) setPosition(unit int, isClosed bool) {
	b.switches[unit].isClosed, b.switches[unit].arrivesAt = isClosed, time.Time{}
}

// executeCommand reports whether the command gets a response.
func (b *bay) executeCommand(unit int, isClose bool) bool {
	if holdTime := b.commandHoldTime; holdTime > 0 {
		b.commandHoldTime = 0
		time.AfterFunc(holdTime, func() { b.update(func() { b.executeCommand(unit, isClose) }) })
		return false
	}
	b.commands = append(b.commands, bayCommand{time.Now(), unit, isClose, b.readContacts(earthingSwitch) != 1, b.isLive()})
	moved := &b.switches[unit]
	if moved.coils[map[bool]int{true: 1}[isClose]] = !b.usesIEC104; moved.isClosed != isClose {
		moved.wasClosed, moved.isClosed, moved.arrivesAt = moved.isClosed, isClose, time.Now().Add(b.travelTimes[unit])
	}
	return true
}

func (b *bay) answerModbus(request serverRequest) []byte {
	unit := int(request.unit)
	switch {
	case b.random.Float64() < b.busyShare || unit == b.busyUnit || (request.isCommand() || b.refusesReads) && b.isBusy(unit):
		return []byte{request.function | 0x80, modbus.ExceptionCodeServerDeviceBusy}
	case request.function == modbus.FuncCodeReadInputRegisters:
		return []byte{request.function, 2, 0, b.readVoltage()}
	case request.function == modbus.FuncCodeReadDiscreteInputs:
		inputs := map[bool]byte{true: 4}[b.isReady(unit)] | 1
		if unit != meterUnit {
			inputs = inputs&4 | b.readContacts(unit)
		}
		return []byte{request.function, 1, inputs >> request.address}
	case request.function == modbus.FuncCodeReadCoils:
		return []byte{request.function, 1, map[bool]byte{true: 1}[b.switches[unit].coils[request.address]]}
	case request.isReset():
		b.switches[unit].coils[request.address] = false
	case !b.executeCommand(unit, request.address == addressClosed):
		return nil
	}
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16([]byte{request.function}, request.address), request.value)
}

func (b *bay) answerInterrogation(request rawASDU) []rawASDU {
	responses := []rawASDU{request.withCause(causeConfirmation), {typeFloatValue, causeInterrogated, request.unit, meterUnit, encodeFloat(float32(b.readVoltage()), 0)}}
	for unit := 1; unit <= meterUnit; unit++ {
		responses = append(responses, rawASDU{typeSinglePoint, causeInterrogated, request.unit, byte(20 + unit), []byte{map[bool]byte{true: 1}[b.isReady(unit)]}})
		if unit != meterUnit {
			responses = append(responses, rawASDU{typeDoublePoint, causeInterrogated, request.unit, byte(unit), []byte{b.readContacts(unit)}})
		}
	}
	return append(responses, request.withCause(causeTermination))
}

// answerCommand sends each response at its time. A selected point refuses every select.
func (b *bay) answerCommand(request rawASDU, send func(...rawASDU)) {
	unit := int(request.address) - 10
	sendAfter := func(delay time.Duration, cause byte) {
		time.AfterFunc(delay+memoryDelay, func() { send(request.withCause(cause)) })
	}
	if time.Since(b.selectedAt) > selectTimeout {
		b.selectedUnit = 0
	}
	switch {
	case request.cause == causeDeactivation:
		b.selectedUnit = 0
		sendAfter(0, causeDeactivation+1)
	case b.isBusy(unit) || !b.isDirect && request.isSelect() == (b.selectedUnit == unit):
		sendAfter(0, causeConfirmation|negativeBit)
	case request.isSelect():
		sendAfter(b.selectDelay, causeConfirmation)
		b.selectedUnit, b.selectedAt, b.selectDelay = unit, time.Now(), 0
	default:
		if b.selectedUnit = 0; !b.executeCommand(unit, request.element[0]&3 == 2) {
			return
		}
		if sendAfter(b.confirmationDelay, causeConfirmation); b.terminates {
			sendAfter(max(b.confirmationDelay, time.Until(b.switches[unit].arrivesAt))+time.Millisecond, causeTermination)
		}
	}
}

func (b *bay) serve(listener net.Listener) {
	for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
		go func() {
			defer connection.Close()
			var isRefused bool
			b.update(func() {
				isRefused, b.connectionCount = b.acceptsOneConnection && b.connectionCount > 0, b.connectionCount+1
			})
			defer b.update(func() { b.connectionCount-- })
			if isRefused {
				return
			} else if b.usesIEC104 {
				b.serveIEC104(connection)
			} else {
				b.serveModbus(connection)
			}
		}()
	}
}

// useBus calls answer with the mutex, after responseTime.
func (b *bay) useBus(answer func()) {
	b.bus <- struct{}{}
	defer func() { <-b.bus }()
	time.Sleep(b.responseTime)
	b.update(answer)
}

func (b *bay) serveModbus(connection net.Conn) {
	for frame := make([]byte, 12); ; {
		_ = connection.SetReadDeadline(time.Now().Add(idleConnectionTimeout))
		if _, err := io.ReadFull(connection, frame); err != nil {
			return
		}
		request := serverRequest{frame[6], frame[7], binary.BigEndian.Uint16(frame[8:]), binary.BigEndian.Uint16(frame[10:])}
		if request.isCommand() && b.commandDelay > 0 {
			time.Sleep(b.commandDelay)
		}
		var response []byte
		b.useBus(func() { response = b.answerModbus(request) })
		if response != nil {
			_, _ = connection.Write(append([]byte{frame[0], frame[1], 0, 0, 0, byte(len(response) + 1), frame[6]}, response...))
		}
	}
}

func (b *bay) serveIEC104(connection net.Conn) {
	var isRefused bool
	link := &outstationLink{connection: connection}
	for !isRefused {
		_ = connection.SetReadDeadline(time.Now().Add(idleConnectionTimeout))
		request, err := link.readRequest()
		if err != nil {
			return
		}
		var repeated []rawASDU
		b.update(func() {
			if time.Now().After(b.outageEndsAt) {
				repeated, b.unacknowledged = b.unacknowledged, nil
			}
		})
		link.sendMessages(repeated...)
		b.useBus(func() {
			switch isRefused = time.Now().Before(b.outageEndsAt); {
			case isRefused && b.repeatsUnacknowledged && b.unacknowledged == nil:
				b.unacknowledged = b.answerInterrogation(request)
			case isRefused:
			case request.typeID == typeInterrogation && b.queuesMessages && request.unit == 1:
				b.queue, b.lastLink = append(b.queue, b.answerInterrogation(request)...), link
			case request.typeID == typeInterrogation:
				b.lastLink = link
				link.sendMessages(b.answerInterrogation(request)...)
			default:
				b.answerCommand(request, link.sendMessages)
			}
		})
	}
}

func (c bayCommand) String() string {
	return fmt.Sprintf("%s Q%d at %s", cmp.Or(map[bool]string{true: "close"}[c.isClose], "open"), c.unit, c.at.Format("15:04:05.000"))
}
