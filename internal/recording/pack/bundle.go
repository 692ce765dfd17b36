package pack

import "kiteline.dev/kiteline/internal/recording/feed"

// AddBundle appends some tracks and then their table, and returns the Ref of that. The table gives only the tracks'
// sizes and checksums, as [feed.Bundle.Add] does, and data holds their bytes end to end. The label's Kind is ignored.
func (b *Builder) AddBundle(label Label, table feed.Bundle, data []byte) feed.Ref {
	for _, t := range table {
		if label.Kind = Track; t.Kind == feed.Rendition && t.ID == 0 {
			label.Kind = Part
		}
		b.add(label, data[:t.Ref.Size], t.Ref.CRC)
		data = data[t.Ref.Size:]
	}
	label.Kind = Bundle
	ref := b.Add(label, table.Encode())
	ref.Bundled = true
	return ref
}
