package ledger

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"time"
)

const (
	// LongHold outlasts every test.
	LongHold = 30 * 24 * time.Hour
	// The amounts exhaust a limit after a few commands, so that declines are frequent.
	maxAmount       = 60
	typicalLimit    = 200
	maxSwipeCount   = 8
	maxAttemptCount = 25
	// A command refers to one of the last recentCount commands or holds, so that several meet on one ID.
	recentCount = 5
	// A delayed authorization follows its Void by delayLength writes, so that the two are not concurrent.
	delayLength = 3
)

// Generator draws commands for two cards of one account. It does not see the replies, so it also draws
// commands that are wrong for the status of their ID.
type Generator struct {
	// HasKeyExpiry gives a TTL to some of the keys that INIT creates.
	HasKeyExpiry bool

	// With a separate readRandom, the writes depend on the seed alone.
	random, readRandom *rand.Rand
	drawShortHold      func() time.Duration

	cards                                  []Key
	account, day, swipes, attempts, frozen Key
	writes, holds                          []Command
	// delayed is indexed like writes.
	delayed map[int]Command
}

// NewGenerator returns a generator whose keys start with keyPrefix. drawShortHold returns durations far below LongHold.
func NewGenerator(seed uint64, keyPrefix string, drawShortHold func() time.Duration) *Generator {
	return &Generator{
		random: rand.New(rand.NewPCG(seed, 0)), readRandom: rand.New(rand.NewPCG(seed, 1)), drawShortHold: drawShortHold, delayed: map[int]Command{},
		cards:    []Key{{Name: keyPrefix + "card1"}, {Name: keyPrefix + "card2"}},
		account:  Key{Name: keyPrefix + "account"},
		day:      Key{Name: keyPrefix + "day", HasInitial: true, Initial: typicalLimit},
		swipes:   Key{Name: keyPrefix + "swipes", Role: Count, HasInitial: true, Initial: maxSwipeCount},
		attempts: Key{Name: keyPrefix + "attempts", Role: Attempt, HasInitial: true, Initial: maxAttemptCount},
		frozen:   Key{Name: keyPrefix + "frozen", Role: Unless},
	}
}

// listKeys returns all keys without their options, first those that need a Set.
func (g *Generator) listKeys() []Key {
	return []Key{g.account, g.cards[0], g.cards[1], {Name: g.day.Name}, {Name: g.swipes.Name}, {Name: g.attempts.Name}, {Name: g.frozen.Name}}
}

// NewFullRead returns the read of all keys.
func (g *Generator) NewFullRead() Command { return Command{Name: GetValues, Keys: g.listKeys()} }

// ListAuditReads returns the reads of every balance and every open hold.
func (g *Generator) ListAuditReads() (commands []Command) {
	for _, key := range g.listKeys() {
		commands = append(commands, Command{Name: Balance, Keys: []Key{key}})
	}
	for _, key := range g.cards {
		commands = append(commands, Command{Name: Holds, Keys: []Key{key}})
	}
	return commands
}

// CountWrites returns the number of calls of DrawWrite.
func (g *Generator) CountWrites() int { return len(g.writes) }

func drawElement[T any](g *Generator, elements ...T) T { return elements[g.random.IntN(len(elements))] }

func (g *Generator) drawBool(probability float64) bool { return g.random.Float64() < probability }

// drawRecent returns one of the last commands, or a new debit if there is none or it has no ID.
func (g *Generator) drawRecent(commands []Command) Command {
	if len(commands) > 0 {
		if command := drawElement(g, commands[max(0, len(commands)-recentCount):]...); command.RequestID != "" {
			return command
		}
	}
	return g.drawBalanceChange()
}

func (g *Generator) formatID() string { return "p" + strconv.Itoa(len(g.writes)) }

// DrawRead returns a read. One of a single key must also wait for a write that changes the key without naming it.
func (g *Generator) DrawRead() Command {
	reader := *g
	reader.random = g.readRandom
	return reader.selectRead()
}

func (g *Generator) selectRead() Command {
	switch choice := g.random.IntN(10); {
	case choice < 2:
		return g.NewFullRead()
	case choice < 5:
		return drawElement(g, g.ListAuditReads()...)
	case choice < 8:
		return Command{Name: GetValues, Keys: []Key{drawElement(g, g.account, drawElement(g, g.listKeys()...))}}
	}
	target := g.drawRecent(drawElement(g, g.writes, g.holds))
	return target.GetRequest().NewOutcome()
}

// DrawWrite returns a write. The first ones create the account and its cards.
func (g *Generator) DrawWrite() Command {
	command, isDelayed := g.delayed[len(g.writes)]
	switch choice := g.random.IntN(100); {
	case isDelayed:
	case len(g.writes) <= len(g.cards):
		command = Command{Name: Set, Keys: []Key{g.listKeys()[len(g.writes)]}, Amount: typicalLimit}
	case choice < 28:
		command = g.drawAuthorization()
	case choice < 38:
		command = g.drawRaise()
	case choice < 52:
		hold := g.drawRecent(drawElement(g, g.writes, g.holds, g.holds, g.holds))
		command = g.newSettlement(Capture, &hold)
		command.Amount, command.Mode = drawElement(g, hold.Amount, hold.Amount/2, g.drawAmount()), drawElement(g, "", More)
	case choice < 65:
		target := g.drawRecent(drawElement(g, g.writes, g.writes, g.holds))
		command = g.newSettlement(Void, &target)
		command.Amount = drawElement(g, 0, 0, g.drawAmount()/2)
	case choice < 69:
		target := drawElement(g, g.drawAuthorization, g.drawBalanceChange)()
		command, g.delayed[len(g.writes)+delayLength] = g.newSettlement(Void, &target), target
	case choice < 71:
		command = Command{Name: Decrement, Keys: []Key{drawElement(g, g.account, g.cards[0])}, Amount: g.drawAmount() - g.drawAmount()/2}
	case choice < 81:
		command = g.drawBalanceChange()
	case choice < 92:
		command = g.drawReplacement()
	default:
		if command = g.drawRecent(g.writes); command.Name != Void && g.drawBool(0.2) {
			command.Amount++
		}
	}
	g.writes = append(g.writes, command)
	return command
}

func (g *Generator) newSettlement(name Name, target *Command) Command {
	return Command{Name: name, Keys: []Key{{Name: target.Keys[0].Name}}, TargetID: target.RequestID, RequestID: g.formatID() + "-settle"}
}

func (g *Generator) drawAmount() int64 { return max(0, g.random.Int64N(maxAmount)-maxAmount/10) }

func (g *Generator) drawAuthorization() Command {
	command := Command{
		Name: Authorize, Keys: []Key{drawElement(g, g.cards...)}, Amount: g.drawAmount(), RequestID: g.formatID(),
		Mode: drawElement(g, "", "", "", Partial, Partial, Force), Hold: drawElement(g, 0, LongHold, g.drawShortHold()),
	}
	for _, key := range []Key{g.account, g.frozen, g.attempts, g.day, g.swipes} {
		if g.drawBool(0.7) {
			command.Keys = append(command.Keys, key)
		}
	}
	// A fault may have prevented the Set of a key.
	for index := range command.Keys {
		key := &command.Keys[index]
		if key.Role == "" && g.drawBool(0.7) {
			key.HasInitial, key.Initial = true, drawElement[int64](g, typicalLimit, 4*typicalLimit)
		}
		if key.HasInitial && g.HasKeyExpiry {
			key.InitialTTL = g.drawShortHold()
		}
	}
	if command.Hold > 0 {
		g.holds = append(g.holds, command)
	}
	return command
}

func (g *Generator) drawRaise() Command {
	hold := g.drawRecent(g.holds)
	command := Command{
		Name: Authorize, Keys: hold.Keys, Amount: g.drawAmount(), RequestID: g.formatID() + "-raise", TargetID: hold.RequestID,
		Mode: drawElement(g, "", "", Partial, Force), Hold: drawElement(g, 0, g.drawShortHold()),
	}
	if g.drawBool(0.1) {
		command.Keys = command.Keys[:1]
	}
	return command
}

func (g *Generator) drawBalanceChange() Command {
	command := drawElement(g, Command{Name: Credit}, Command{Name: Credit}, Command{Name: Debit}, Command{Name: Debit})
	command.Keys, command.Amount, command.RequestID = []Key{drawElement(g, g.account, g.cards[0], g.cards[1])}, 1+g.drawAmount(), g.formatID()
	return command
}

// drawReplacement returns a command that ends a balance or changes its limit. Those that let later payments succeed prevail.
func (g *Generator) drawReplacement() Command {
	key := drawElement(g, g.listKeys()...)
	if key.Name != g.frozen.Name && g.drawBool(0.4) {
		return Command{Name: SetLimit, Keys: []Key{key}, Amount: g.random.Int64N(4 * typicalLimit), RequestID: g.formatID()}
	}
	if isRequired := key == g.account || slices.Contains(g.cards, key); isRequired == g.drawBool(0.15) {
		return Command{Name: Delete, Keys: []Key{key}}
	}
	return Command{
		Name: Set, Keys: []Key{key}, Amount: g.random.Int64N(typicalLimit),
		RequestID: drawElement(g, "", g.formatID()), Mode: drawElement(g, "", "", IfAbsent),
	}
}
