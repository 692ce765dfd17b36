package pack

// No part plays without its feed's initialization section, and a head points to only one copy of that, beside the first part.
// So each pack also has a spare of every section that its other parts need, from which a recovery replaces a lost one.
// A section says only how a feed is encoded, so the rooms of a pack share a spare, and it is no room's.

// AddSpare adds a spare of an initialization section, unless the pack has one.
func (b *Builder) AddSpare(section []byte) {
	if len(section) == 0 || b.spares[string(section)] {
		return
	}
	if b.spares == nil {
		b.spares = map[string]bool{}
	}
	b.spares[string(section)] = true
	b.Add(Label{Kind: Init}, section)
}

// IsSpare reports whether an entry is a spare initialization section. A pack is not kept for those.
func (e Entry) IsSpare() bool { return e.Kind == Init && e.Room == "" }
