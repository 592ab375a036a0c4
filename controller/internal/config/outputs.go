package config

// namedCommand is the command for one position of one device.
type namedCommand struct {
	*Command
	Equipment, Position string
}

// groupCommandsByOutput returns, for each point that is written, the commands that write it. It requires valid equipment.
func (c *Config) groupCommandsByOutput() (groups [][]namedCommand) {
	type output struct {
		address  string
		unit     Number
		location Location
	}
	indexes := map[output]int{}
	for _, name := range listKeys(c.Equipment) {
		modbus := c.Equipment[name].Modbus
		if modbus == nil {
			continue
		}
		for _, position := range listKeys(modbus.Positions) {
			command := modbus.Positions[position].Command
			if command == nil {
				continue
			}
			key := output{modbus.Address, *modbus.Unit, command.GetLocation()}
			if _, found := indexes[key]; !found {
				indexes[key], groups = len(groups), append(groups, nil)
			}
			groups[indexes[key]] = append(groups[indexes[key]], namedCommand{command, name, position})
		}
	}
	return groups
}

// validateOutputs refuses a command that is also that of another device, and one of value 0 that the end of another command would send.
func (c *Config) validateOutputs(problems *problemList) {
	for _, commands := range c.groupCommandsByOutput() {
		for index, command := range commands {
			for _, other := range commands[:index] {
				problems.require(*command.Value != *other.Value, "equipment."+command.Equipment+".modbus.positions."+command.Position+".command",
					"writing %d to %v of that unit is the command for position %q of %s", *other.Value, other.GetLocation(), other.Position, other.Equipment)
			}
		}
		for _, zero := range commands {
			for _, other := range commands {
				problems.require(*zero.Value != 0 || other.Pulse == 0 && other.Equipment == zero.Equipment,
					"equipment."+other.Equipment+".modbus.positions."+other.Position+".command",
					"ending it writes 0 to %v, which is the command for position %q of %s", zero.GetLocation(), zero.Position, zero.Equipment)
			}
		}
	}
}
