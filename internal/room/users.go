package room

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/mtibben/confusables"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// The limits on what an application says of its users and rooms.
const (
	MaxUserID       = 128  // characters
	MaxUserMetadata = 1024 // bytes
	MaxRoomMetadata = 4096 // bytes
	// MaxPerUser bounds one user's invitations and asks, and so the events of one ban.
	MaxPerUser = 16
)

// SetMetadata is the change that replaces the room's metadata.
const SetMetadata Op = "metadata"

// Why a user, a name or metadata is refused.
var (
	ErrBadUser     = fmt.Errorf("a user's id is text of 1 to %d characters", MaxUserID)
	ErrBadMetadata = fmt.Errorf("metadata is text of at most %d bytes for a user, and %d for a room", MaxUserMetadata, MaxRoomMetadata)
	ErrFixedName   = errors.New("that speaker's name comes from their token, and cannot be changed")
	ErrNameTaken   = errors.New("that name belongs to the host, or to a user who has a seat; choose another")
	ErrPerUser     = fmt.Errorf("that user has %d invitations, which is the most; renew the token of one, or kick one", MaxPerUser)
)

// A User is a person as the application knows them. The zero value is someone anonymous.
type User struct {
	ID       string `json:"id" minLength:"1" maxLength:"128" doc:"The application's own id for this person."`
	Name     string `json:"name,omitempty" maxLength:"40" doc:"A user who has a name cannot take another."`
	Metadata string `json:"metadata,omitempty" doc:"The application's own text, of at most 1,024 bytes. All who follow the room see it."`
}

// Validate returns why u is past the limits, or nil.
func (u User) Validate() error {
	switch {
	case u == User{}:
		return nil
	case u.ID == "" || !utf8.ValidString(u.ID) || utf8.RuneCountInString(u.ID) > MaxUserID:
		return ErrBadUser
	case !validName(u.Name):
		return ErrBadName
	}
	return CheckMetadata(u.Metadata, MaxUserMetadata)
}

// CheckMetadata refuses metadata that is not text of at most limit bytes.
func CheckMetadata(metadata string, limit int) error {
	if len(metadata) > limit || !utf8.ValidString(metadata) {
		return fmt.Errorf("%w; this has %d", ErrBadMetadata, len(metadata))
	}
	return nil
}

func validName(name string) bool {
	return utf8.ValidString(name) && utf8.RuneCountInString(name) <= maxName && !strings.ContainsFunc(name, unicode.IsControl)
}

// Brief returns u without metadata.
func (u User) Brief() User { return User{ID: u.ID, Name: u.Name} }

// A UserKey stands for a user's id in a room's record, which may have to hold two thousand of them.
type UserKey uint64

// KeyOf returns the key of a user's id. The hash is cryptographic, so nobody can choose an id that shares another's key.
func KeyOf(id string) UserKey {
	sum := sha256.Sum256([]byte(id))
	return UserKey(binary.BigEndian.Uint64(sum[:]))
}

// Identities is the part of a room's record that ties speakers to users. Clients are never shown it.
// Of users it holds only keys and versions: the text that they stand for is in the room's [Details].
type Identities struct {
	Bindings []Binding `json:"bindings,omitempty"`
	Bans     []Ban     `json:"bans,omitempty"` // oldest first
	Remarks  []Remark  `json:"remarks,omitempty"`
	// MetadataAt is the version of the change that last set the room's metadata, or 0 for the opening.
	MetadataAt uint64 `json:"metadata_at,omitempty"`
	// Opening is the [OpeningDigest] of the host and the metadata that the room was opened with.
	Opening uint64 `json:"opening,omitempty"`
	// Timeline is a hash of the name of the ledger's timeline in which the room was opened, or 0 if that is unknown.
	Timeline uint64 `json:"timeline,omitempty"`
	// HostName is the last that the host has chosen. It stays theirs while they have no seat.
	HostName string `json:"host_name,omitempty"`
	// HostLacksSeat says that the host got the role with no seat, from one who kept theirs, and that no seat has been freed since.
	HostLacksSeat bool `json:"host_lacks_seat,omitempty"`
	// Unclaimed are the speakers who have been given only tokens that a host has seen. See claims.go.
	Unclaimed []Speaker `json:"unclaimed,omitempty"`
	// Secrets are those that the last hand-over, and the promotions since, have bound.
	Secrets Secrets `json:"secrets,omitempty"`
	// GuestsAtHandOver is [Seats.Guests] at the last hand-over. No former host has made a token for a later guest.
	GuestsAtHandOver uint32 `json:"guests_at_hand_over,omitempty"`
}

// A Binding says which user a speaker is. It is kept for as long as the room knows the speaker, or its history names them.
type Binding struct {
	Speaker Speaker `json:"s"`
	Key     UserKey `json:"k"`
	Joined  bool    `json:"joined,omitempty"` // they have had a seat
	Gone    uint64  `json:"gone,omitempty"`   // the version that removed the speaker
}

// HasUser reports whether who is one of the application's users, and is known to the room or named in its history.
func (s *Seats) HasUser(who Speaker) bool { return s.binding(who) >= 0 }

// IsUser reports whether who is the user with that id, and is known to the room or named in its history.
func (s *Seats) IsUser(who Speaker, id string) bool {
	i := s.binding(who)
	return i >= 0 && s.Identities.Bindings[i].Key == KeyOf(id)
}

// HasJoined reports whether who is a user who has had a seat.
func (s *Seats) HasJoined(who Speaker) bool {
	i := s.binding(who)
	return i >= 0 && s.Identities.Bindings[i].Joined
}

func (s *Seats) binding(who Speaker) int {
	return slices.IndexFunc(s.Identities.Bindings, func(b Binding) bool { return b.Speaker == who })
}

// speakersOf returns the speakers as whom the room knows a user, oldest first.
func (s *Seats) speakersOf(id string) []Speaker { return s.speakersWith(KeyOf(id)) }

func (s *Seats) speakersWith(key UserKey) (speakers []Speaker) {
	for _, b := range s.Identities.Bindings {
		if b.Key == key && s.Knows(b.Speaker) {
			speakers = append(speakers, b.Speaker)
		}
	}
	return speakers
}

// bind makes a new speaker the given user, unless that is anonymous.
func (s *Seats) bind(who Speaker, u User) error {
	switch {
	case u.ID == "":
		return nil
	case s.Bans(u.ID):
		return ErrBanned
	case len(s.speakersOf(u.ID)) >= MaxPerUser:
		return ErrPerUser
	}
	s.Identities.Bindings = slices.Concat(s.Identities.Bindings, []Binding{{Speaker: who, Key: KeyOf(u.ID)}})
	return nil
}

// updateBindings notes whom e has seated or removed, and forgets those whom the history no longer names.
func (s *Seats) updateBindings(e *Event) {
	if e.Removes(e.Speaker) {
		s.forgetTokensOf(e.Speaker)
	}
	bindings := &s.Identities.Bindings
	if i := s.binding(e.Speaker); i >= 0 && (e.Op == Join || e.Removes(e.Speaker)) {
		if *bindings = slices.Clone(*bindings); e.Op == Join {
			(*bindings)[i].Joined = true
		} else {
			(*bindings)[i].Gone = e.Version
		}
	}
	*bindings = withoutAny(*bindings, func(b Binding) bool { return b.Gone != 0 && !s.remembers(b.Gone) })
}

// nameFor returns the name that a join, an ask or a rename gives its speaker.
func nameFor(c *Change) (string, error) {
	if c.User.Name != "" && c.Op == Rename && c.Name != c.User.Name {
		return "", ErrFixedName
	}
	return cmp.Or(c.User.Name, c.Name), nil
}

// checkName refuses an event whose speaker has chosen the name of the host, or of another user who has a seat.
func (s *Seats) checkName(e *Event) error {
	name := shapeOf(e.Name)
	if name == "" || e.User.Name != "" || e.Speaker == s.HostNow() && e.Name == s.Identities.HostName {
		return nil
	}
	owns := func(seat Seat) bool {
		protected := seat.Speaker == s.HostNow() || seat.User.ID != ""
		samePerson := seat.Speaker == e.Speaker || e.User.ID != "" && seat.User.ID == e.User.ID
		return protected && !samePerson && lookAlike(shapeOf(seat.Name), name)
	}
	host := Seat{Speaker: s.HostNow(), Name: cmp.Or(s.HostUser.Name, s.Identities.HostName), User: s.HostUser}
	if owns(host) || slices.ContainsFunc(s.Seat[:], owns) {
		return ErrNameTaken
	}
	return nil
}

// noteHostName keeps the name under which the host is seated after e.
func (s *Seats) noteHostName(e *Event) {
	if e.Op == HandOver {
		s.Identities.HostName = ""
	}
	if i := s.Find(s.HostNow()); i >= 0 && s.HostUser.Name == "" {
		s.Identities.HostName = cmp.Or(s.Seat[i].Name, s.Identities.HostName)
	}
}

// blanks are drawn as nothing, though Unicode counts them as symbols or marks: the empty Braille pattern,
// the object replacement character, the Khitan filler and the null notehead.
const blanks = "\u2800\ufffc\U00016fe4\U0001d159"

// shapeOf returns what is left of a name without its choice of encoding, its spaces, and characters that have no shape.
func shapeOf(name string) string {
	shapeless := func(r rune) bool {
		return strings.ContainsRune(blanks, r) ||
			unicode.In(r, unicode.White_Space, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point)
	}
	return strings.Join(strings.FieldsFunc(norm.NFKD.String(name), shapeless), "")
}

// lookAlike reports whether two names differ only in case, and in letters that UTS #39 lists as confusable.
// A letter may have a twin in only one of its cases, as Latin B has in Cyrillic, so the names are compared in each.
func lookAlike(a, b string) bool {
	fold := cases.Fold().String
	asGiven := func(name string) string { return name }
	return slices.ContainsFunc([]func(string) string{asGiven, fold, strings.ToUpper}, func(inCase func(string) string) bool {
		return fold(confusables.Skeleton(inCase(a))) == fold(confusables.Skeleton(inCase(b)))
	})
}
