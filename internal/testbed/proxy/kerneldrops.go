package proxy

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"sync"
)

const socketTablePath = "/proc/net/udp"

// dropMonitor totals the datagrams that the kernel dropped at full receive buffers. It remembers
// each socket's last count, since the kernel forgets a socket when its process exits.
type dropMonitor struct {
	mutex        sync.Mutex
	dropsByInode map[uint64]uint64
}

// sampleDrops reads the kernel's counters of the sockets whose local address satisfies isMonitored,
// and returns the total over all samples.
func (m *dropMonitor) sampleDrops(isMonitored func(local netip.AddrPort) bool) (uint64, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	table, err := os.Open(socketTablePath)
	if err != nil {
		return 0, fmt.Errorf("read kernel drop counts: %w", err)
	}
	defer table.Close()
	if m.dropsByInode == nil {
		m.dropsByInode = make(map[uint64]uint64)
	}
	rows := bufio.NewScanner(table)
	for rows.Scan() {
		if local, inode, dropCount, ok := parseSocketRow(rows.Text()); ok && isMonitored(local) {
			m.dropsByInode[inode] = dropCount
		}
	}
	var total uint64
	for _, dropCount := range m.dropsByInode {
		total += dropCount
	}
	return total, rows.Err()
}

// parseSocketRow reads one row of /proc/net/udp. ok is false for the heading.
func parseSocketRow(row string) (local netip.AddrPort, inode, dropCount uint64, ok bool) {
	const localColumn, inodeColumn, dropsColumn = 1, 9, 12
	columns := strings.Fields(row)
	if len(columns) <= dropsColumn {
		return local, 0, 0, false
	}
	addressText, portText, _ := strings.Cut(columns[localColumn], ":")
	address, addressErr := strconv.ParseUint(addressText, 16, 32)
	port, portErr := strconv.ParseUint(portText, 16, 16)
	inode, inodeErr := strconv.ParseUint(columns[inodeColumn], 10, 64)
	dropCount, dropsErr := strconv.ParseUint(columns[dropsColumn], 10, 64)
	var addressBytes [4]byte
	binary.NativeEndian.PutUint32(addressBytes[:], uint32(address))
	return netip.AddrPortFrom(netip.AddrFrom4(addressBytes), uint16(port)), inode, dropCount,
		addressErr == nil && portErr == nil && inodeErr == nil && dropsErr == nil
}
