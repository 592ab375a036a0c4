package dissemination

import "github.com/pelham-grid/gonogo/internal/link/wire"

// With a max_skew, members execute once they know of level K+1, so results can exist while others still wait for that level.
// A channel delivers only its newest value. Every value therefore states level K+1 once the relay knows of it, and is as urgent
// as a level until its receiver has stated it too.

// addAllGo returns what replaces value on a channel whose last value is sent.
func (k *knowledge) addAllGo(value, sent wire.Value) wire.Value {
	switch {
	case !k.isExecutingEarly:
	case value.Kind.IsResult():
		value.IsAllGo = true
	case sent.Kind.IsResult():
		return k.addAllGo(sent, sent)
	default:
		value = wire.Value{Kind: wire.KindAllGo}
	}
	return value
}
