package room

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
)

// SetLayout is the change that alters how the feed looks.
const SetLayout Op = "layout"

// A LayoutKind names a way to share the canvas among the speakers.
type LayoutKind string

// The kinds. The lead is whoever is [Seats.Featured], or else the first speaker on air.
const (
	Grid       LayoutKind = "grid"         // equal tiles, but as Spotlit while someone is featured
	Spotlit    LayoutKind = "spotlight"    // the lead is large, above a row of the others
	SideBySide LayoutKind = "side_by_side" // the lead has half of the canvas, and the others share the rest
	Custom     LayoutKind = "custom"       // the application's rectangles
)

// A Fit says what happens to a picture whose shape is not its tile's.
type Fit string

// The fits.
const (
	FitAuto   Fit = "auto" // FitFill on a portrait canvas, and FitInside on a landscape one
	FitFill   Fit = "fill" // cropped, about its centre
	FitInside Fit = "fit"  // whole, between black bars
)

// An ImageID names an image that was uploaded to a room.
type ImageID string

// These bound a layout, and with it the room's record.
const (
	MaxAvatars = 32
	// minSide is the least width and height of a rectangle, as a share of the canvas's.
	minSide = 0.02
)

// A Rect is a place on the canvas, in shares of its width and height, so that it holds for every rendition.
type Rect struct {
	X      float64 `json:"x" required:"false" doc:"The left edge, from 0 to 1."`
	Y      float64 `json:"y" required:"false" doc:"The top edge, from 0 to 1."`
	Width  float64 `json:"width" doc:"From 0.02 to 1, which is the canvas's width."`
	Height float64 `json:"height" doc:"From 0.02 to 1, which is the canvas's height."`
}

// A CustomTile is one rectangle of a Custom layout.
type CustomTile struct {
	Rect
	Speaker Speaker `json:"speaker,omitempty" doc:"Whose tile it is. By default it goes to the next speaker who has none, the lead first."`
	Fit     Fit     `json:"fit,omitempty" enum:"auto,fill,fit" doc:"The default is the layout's."`
}

// A Background is what shows where no tile is.
type Background struct {
	Color string  `json:"color,omitempty" doc:"As #rrggbb."`
	Image ImageID `json:"image,omitempty" maxLength:"32" doc:"It fills the canvas, over the color."`
}

// A Logo is an image above all the tiles.
type Logo struct {
	Image ImageID `json:"image,omitempty" maxLength:"32" doc:"With none, there is no logo."`
	Place Rect    `json:"place,omitzero" required:"false" doc:"The image is as large as fits in it. The default is the top right corner."`
}

// A Layout says how a room's feed looks. The zero value is a grid with names.
type Layout struct {
	Version     uint64              `json:"version,omitempty" doc:"Of the last change of the layout."`
	Kind        LayoutKind          `json:"kind,omitempty"`
	Tiles       []CustomTile        `json:"tiles,omitempty"`
	Fit         Fit                 `json:"fit,omitempty"`
	HideNames   bool                `json:"hide_names,omitempty"`
	HideTalking bool                `json:"hide_talking,omitempty"`
	Background  Background          `json:"background,omitzero"`
	Logo        Logo                `json:"logo,omitzero"`
	Avatars     map[Speaker]ImageID `json:"avatars,omitempty"`
}

// A LayoutChange replaces those fields of a layout that it has.
type LayoutChange struct {
	Kind        LayoutKind          `json:"kind,omitempty" enum:"grid,spotlight,side_by_side,custom" doc:"Tiles imply custom."`
	Tiles       []CustomTile        `json:"tiles,omitempty" maxItems:"9" doc:"Later ones lie above earlier ones. A speaker with none is only heard."`
	Fit         Fit                 `json:"fit,omitempty" enum:"auto,fill,fit" doc:"Auto fills on a portrait canvas. A screen is never cropped."`
	HideNames   *bool               `json:"hide_names,omitempty"`
	HideTalking *bool               `json:"hide_talking,omitempty" doc:"Draw no frame around whoever is talking."`
	Background  *Background         `json:"background,omitempty" doc:"An empty object restores the default."`
	Logo        *Logo               `json:"logo,omitempty" doc:"An empty object removes the logo."`
	Avatars     map[Speaker]ImageID `json:"avatars,omitempty" doc:"By speaker, for a tile with no video. Others keep theirs. An empty id removes one."`
}

// ErrBadLayout is wrapped by the refusal of a layout.
var ErrBadLayout = errors.New("the layout cannot be used")

var hexColor = regexp.MustCompile(`^#[0-9a-fA-F]{6}$`)

// Images returns the images that c names.
func (c *LayoutChange) Images() []ImageID {
	ids := slices.Collect(maps.Values(c.Avatars))
	if c.Background != nil {
		ids = append(ids, c.Background.Image)
	}
	if c.Logo != nil {
		ids = append(ids, c.Logo.Image)
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id ImageID) bool { return id == "" })
}

// Validate returns what is wrong with c, whatever the room's state.
func (c *LayoutChange) Validate() error {
	for i, tile := range c.Tiles {
		if err := tile.validate(); err != nil {
			return fmt.Errorf("%w: tiles[%d] %w", ErrBadLayout, i, err)
		}
		if tile.Speaker != Nobody && slices.ContainsFunc(c.Tiles[:i], func(t CustomTile) bool { return t.Speaker == tile.Speaker }) {
			return fmt.Errorf("%w: speaker %d has two tiles", ErrBadLayout, tile.Speaker)
		}
	}
	if c.Logo != nil && c.Logo.Place != (Rect{}) {
		if err := c.Logo.Place.validate(); err != nil {
			return fmt.Errorf("%w: the logo %w", ErrBadLayout, err)
		}
	}
	switch {
	case len(c.Tiles) > MaxSeats:
		return fmt.Errorf("%w: it has more tiles than a room has seats", ErrBadLayout)
	case len(c.Avatars) > MaxAvatars:
		return errAvatars
	case len(c.Tiles) > 0 && c.Kind != "" && c.Kind != Custom:
		return fmt.Errorf("%w: only the kind custom takes tiles", ErrBadLayout)
	case len(c.Tiles) == 0 && (c.Kind == Custom || c.Tiles != nil && c.Kind == ""):
		return fmt.Errorf("%w: the kind custom needs at least one tile", ErrBadLayout)
	case c.Background != nil && c.Background.Color != "" && !hexColor.MatchString(c.Background.Color):
		return fmt.Errorf("%w: a color is written #rrggbb, and not %.20q", ErrBadLayout, c.Background.Color)
	}
	return nil
}

var errAvatars = fmt.Errorf("%w: at most %d speakers have avatars; remove one first", ErrBadLayout, MaxAvatars)

func (r Rect) validate() error {
	const rounding = 1.5e-3 // 0.667 and 0.334 are meant to fit
	switch {
	case !(r.X >= 0 && r.Y >= 0 && r.X+r.Width <= 1+rounding && r.Y+r.Height <= 1+rounding):
		return fmt.Errorf("is off the canvas: it runs from (%g, %g) to (%.4g, %.4g), and the canvas from (0, 0) to (1, 1)",
			r.X, r.Y, r.X+r.Width, r.Y+r.Height)
	case r.Width < minSide || r.Height < minSide:
		return fmt.Errorf("is too small: its width and height must each be at least %g of the canvas's", minSide)
	}
	return nil
}

// setLayout applies c, which is nil in a copy that follows the events: those do not say what has changed.
func (s *Seats) setLayout(c *LayoutChange) error {
	l := &s.Layout
	if l.Version = s.Version; c == nil {
		return nil
	}
	if err := c.Validate(); err != nil {
		return err
	}
	if len(c.Tiles) > 0 {
		l.Kind, l.Tiles = Custom, c.Tiles
	} else if c.Kind != "" {
		l.Kind, l.Tiles = c.Kind, nil
	}
	l.Fit = cmp.Or(c.Fit, l.Fit)
	l.HideNames, l.HideTalking = *cmp.Or(c.HideNames, &l.HideNames), *cmp.Or(c.HideTalking, &l.HideTalking)
	l.Background, l.Logo = *cmp.Or(c.Background, &l.Background), *cmp.Or(c.Logo, &l.Logo)

	avatars := map[Speaker]ImageID{}
	maps.Copy(avatars, l.Avatars)
	for who, id := range c.Avatars {
		if avatars[who] = id; id != "" && !s.Knows(who) {
			return fmt.Errorf("%w: speaker %d, who is to have an avatar, was kicked or has no invitation", ErrBadLayout, who)
		}
	}
	maps.DeleteFunc(avatars, func(who Speaker, id ImageID) bool { return id == "" || !s.Knows(who) })
	if l.Avatars = avatars; len(avatars) > MaxAvatars {
		return errAvatars
	}
	return nil
}
