package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// serviceStateDirectory is the StateDirectory of deploy/gonogo.service, which systemd creates for
// the station's user before the first start.
const serviceStateDirectory = "/var/lib/gonogo"

// SwitchToStationUser makes a process of root continue, for good, as the owner of the key file that
// the configuration at path names. Only that user can run the station, so CheckConfig then meets
// the permissions that the station will. It leaves defects of either file for CheckConfig to report.
func SwitchToStationUser(path string) error {
	owner := findKeyOwner(path)
	if os.Geteuid() != 0 || owner == nil || owner.Uid == 0 {
		return nil
	}
	groups := listGroups(owner)
	if err := errors.Join(syscall.Setgroups(groups), syscall.Setgid(groups[0]), syscall.Setuid(int(owner.Uid))); err != nil {
		return fmt.Errorf("switch to user %d, who owns key_file: %w", owner.Uid, err)
	}
	return nil
}

// findKeyOwner returns nil if the configuration or the key file cannot be read.
func findKeyOwner(path string) *syscall.Stat_t {
	var owner syscall.Stat_t
	if file, err := parseConfigFile(path); err != nil || syscall.Stat(file.config.KeyFile, &owner) != nil {
		return nil
	}
	return &owner
}

// listGroups returns the groups of a file's owner, the primary one first, or the file's group if
// the owner has no account.
func listGroups(file *syscall.Stat_t) []int {
	account, err := user.LookupId(fmt.Sprint(file.Uid))
	if err != nil {
		return []int{int(file.Gid)}
	}
	supplementary, _ := account.GroupIds() // Without them the check is only stricter.
	var groups []int
	for _, id := range append([]string{account.Gid}, supplementary...) {
		group, _ := strconv.Atoi(id) // Linux IDs are decimal.
		groups = append(groups, group)
	}
	return groups
}

// checkWritableDirectory requires that this process can create files in directory, creating that first if it is absent.
func checkWritableDirectory(directory string) error {
	existing, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	// Lstat stops at a dangling symbolic link, which mkdir would not follow.
	for _, err = os.Lstat(existing); errors.Is(err, fs.ErrNotExist); _, err = os.Lstat(existing) {
		if existing == serviceStateDirectory {
			return nil
		}
		existing = filepath.Dir(existing)
	}
	// The trailing separator makes the call fail on anything but a directory.
	err = unix.Access(existing+"/", unix.R_OK|unix.W_OK|unix.X_OK)
	if errors.Is(err, unix.EACCES) {
		return fmt.Errorf("user %d cannot write to %s; run: sudo install -d -m 0750 -o %d %q", os.Getuid(), existing, os.Getuid(), directory)
	} else if err != nil {
		return fmt.Errorf("cannot write to %s: %w", existing, err)
	}
	return nil
}

// checkListenFamily finds a listen_address that cannot exchange datagrams with some station.
func checkListenFamily(config *Config, member membership) error {
	bound := member.getUDPAddress(config).Addr().Unmap()
	for _, station := range member.fleet.Stations() {
		if !bound.IsUnspecified() && station.ID != member.self.ID && station.Address.Addr().Is4() != bound.Is4() {
			return newFieldError("listen_address", "%v has no address family in common with station %q at %v", bound, station.Name, station.Address)
		}
	}
	return nil
}
