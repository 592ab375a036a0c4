package config

import (
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
	"golang.org/x/text/unicode/norm"
)

const (
	// anyMembers is the value of an action's members that accepts every group.
	anyMembers = "any"
	// minMemberCount is the size of the smallest group that a station accepts.
	minMemberCount = 2
)

// Members is the group with which an action may run.
type Members struct {
	IsAny bool
	// Names has every station of the group, sorted, after normalizeName. It is empty if IsAny.
	Names []string
}

// normalizeName equates the spellings that a station does. Letter case distinguishes names.
func normalizeName(name string) string {
	return norm.NFC.String(strings.Join(strings.Fields(name), " "))
}

func normalizeNames(names []string) (normalized []string) {
	for _, name := range names {
		normalized = append(normalized, normalizeName(name))
	}
	slices.Sort(normalized)
	return normalized
}

// UnmarshalYAML accepts "any", a sequence of names, or names with commas between them, as on the command line.
func (m *Members) UnmarshalYAML(node *yaml.Node) error {
	names := strings.Split(node.Value, ",")
	if node.Kind != yaml.ScalarNode {
		if err := node.Decode(&names); err != nil {
			return err
		}
	} else if strings.EqualFold(node.Value, anyMembers) {
		*m = Members{IsAny: true}
		return nil
	}
	*m = Members{Names: normalizeNames(names)}
	return nil
}

func (m Members) validate(problems *problemList, key string) {
	if problems.require(m.IsAny || len(m.Names) >= minMemberCount, key,
		"must list every station that has a part in the action, this one included, or be %q if it may run with any group", anyMembers) {
		problems.require(!slices.Contains(m.Names, ""), key, "has an empty name")
		problems.require(len(slices.Compact(slices.Clone(m.Names))) == len(m.Names), key, "has a name twice in %q", m.Names)
	}
}

// Includes reports whether the station may be in the group.
func (m Members) Includes(station string) bool {
	return m.IsAny || slices.Contains(m.Names, normalizeName(station))
}

// CheckGroup returns how group, the members of a decision, differs from m.
func (m Members) CheckGroup(group []string) error {
	group = normalizeNames(group)
	if missing := slices.DeleteFunc(slices.Clone(m.Names), func(name string) bool { return slices.Contains(group, name) }); len(missing) > 0 {
		return fmt.Errorf("the group lacks members of the action: %s", strings.Join(missing, ", "))
	}
	if additional := slices.DeleteFunc(group, m.Includes); len(additional) > 0 {
		return fmt.Errorf("the group has stations that are not members of the action: %s", strings.Join(additional, ", "))
	}
	return nil
}
