package kiteline

import (
	"kiteline.dev/kiteline/internal/recording/feed"
	"kiteline.dev/kiteline/internal/room"
	"kiteline.dev/kiteline/internal/wire/api"
	"kiteline.dev/kiteline/internal/wire/problem"
	"kiteline.dev/kiteline/internal/wire/token"
)

// The types are the servers' own, so they cannot differ from the API. GET /openapi.json describes every field.

//revive:disable:exported Each group has one comment.

// Rooms.
type (
	RoomID      = room.ID
	IssuedID    = api.RoomID
	NewRoom     = api.NewRoom
	Room        = api.Room
	CreatedRoom = api.CreatedRoom
	RoomDetail  = api.RoomDetail
	Engine      = room.Engine
	Profile     = feed.Profile
	Ladder      = feed.Ladder
	Rung        = feed.Rung
)

// People, their seats, and the changes of those. Of the methods of Seats, Find, HostNow, Moderates and Taken are for applications.
// Its fields that the API does not describe are always empty.
type (
	Speaker           = room.Speaker
	User              = room.User
	Seats             = room.Seats
	Seat              = room.Seat
	Staging           = room.Staging
	Asker             = room.Asker
	Moderator         = room.Moderator
	Reason            = room.Reason
	Staged            = room.Staged
	Devices           = room.Devices
	VideoSource       = room.VideoSource
	Mutes             = room.Mutes
	Op                = room.Op
	SeatChange        = api.SeatChange
	Event             = room.Event
	InvitationRequest = api.InvitationRequest
	Invitation        = api.Invitation
	InvitedGuest      = api.InvitedGuest
	BannedUser        = api.BannedUser
)

// Tokens.
type (
	TokenRequest  = api.TokenRequest
	ViewerRequest = api.ViewerRequest
	ViewerToken   = api.ViewerToken
	Holder        = token.Holder
	Role          = token.Role
)

// Signals and webhooks.
type (
	Signal        = api.Signal
	Presence      = api.Presence
	Notice        = api.Notice
	Problem       = problem.Problem
	ProblemReason = problem.Reason
	ProblemMedia  = problem.Media
	CodecChoice   = room.CodecChoice
	Relays        = api.Relays
	Sites         = api.Sites
	RelaySite     = api.RelaySite
	Post          = room.Assignment
	Offer         = api.Offer
	Answer        = api.Answer
	RelayCheck    = api.RelayCheck
	CheckedRelay  = api.CheckedRelay
	ICEServer     = api.ICEServer
	Delivery      = api.Delivery
	Recorded      = api.Recorded
)

// Layouts.
type (
	Layout       = room.Layout
	LayoutChange = room.LayoutChange
	LayoutKind   = room.LayoutKind
	CustomTile   = room.CustomTile
	Fit          = room.Fit
	Background   = room.Background
	Logo         = room.Logo
	ImageID      = room.ImageID
	Rect         = room.Rect
	Image        = api.Image
)

// Recordings and RTMP.
type (
	Recording        = api.Recording
	Deletion         = api.Deletion
	StreamKeyRequest = api.StreamKeyRequest
	StreamKey        = api.StreamKey
	Track            = api.Track
	Skipped          = api.Skipped
	NewRestream      = api.NewRestream
	Restream         = api.Restream
	RestreamError    = api.RestreamError
)

// Nodes and cells.
type (
	Node            = api.Node
	Disk            = api.Disk
	Drain           = api.Drain
	Removal         = api.Removal
	Member          = api.Member
	MemberList      = api.MemberList
	MemberChange    = api.MemberChange
	Capacity        = api.Capacity
	Resource        = api.Resource
	RoomKind        = api.RoomKind
	Site            = api.Site
	Cell            = api.Cell
	CellRemoval     = api.CellRemoval
	Partial         = api.Partial
	UnreachableCell = api.UnreachableCell
)

// The service's health.
type (
	Status     = api.Status
	Health     = api.Health
	Finding    = api.Finding
	RoomStatus = api.RoomStatus
	FeedState  = api.FeedState
)

// The levels of health, and the states of a feed.
const (
	HealthOK       = api.HealthOK
	HealthWarning  = api.HealthWarning
	HealthCritical = api.HealthCritical

	FeedRehearsal = api.FeedRehearsal
	FeedStarting  = api.FeedStarting
	FeedLive      = api.FeedLive
	FeedStalled   = api.FeedStalled
)

// Errors.
type (
	Error        = api.Error
	PartialError = api.PartialError
	Code         = api.Code
)

// CodeOf returns the code of the refusal in err, or "" for nil. Any other failure leaves the outcome unknown, and is [Unavailable].
func CodeOf(err error) Code { return api.CodeOf(err) }

// The codes of refusals. All but Unavailable mean that nothing was changed.
const (
	BadRequest   = api.BadRequest
	Unauthorized = api.Unauthorized
	Forbidden    = api.Forbidden
	Banned       = api.Banned
	NotFound     = api.NotFound
	KeyReused    = api.KeyReused
	Ended        = api.Ended
	Live         = api.Live
	Full         = api.Full
	NotInvited   = api.NotInvited
	Seated       = api.Seated
	NotSeated    = api.NotSeated
	Moved        = api.Moved
	Unsafe       = api.Unsafe
	AtCapacity   = api.AtCapacity
	RateLimited  = api.RateLimited
	Unavailable  = api.Unavailable
)

// The ops that [Client.Change] takes.
const (
	Join        = room.Join
	Leave       = room.Leave
	Rename      = room.Rename
	Accept      = room.Accept
	Kick        = room.Kick
	Mute        = room.Mute
	Unmute      = room.Unmute
	MuteVideo   = room.MuteVideo
	UnmuteVideo = room.UnmuteVideo
	Spotlight   = room.Spotlight
	Backstage   = room.Backstage
	OnStage     = room.OnStage
	GoLive      = room.GoLive
	Ban         = room.BanUser
	Unban       = room.UnbanUser
	Promote     = room.Promote
	Demote      = room.Demote
	HandOver    = room.HandOver
	MicOn       = room.MicOn
	MicOff      = room.MicOff
	CameraOn    = room.CameraOn
	ScreenOn    = room.ScreenOn
	VideoOff    = room.VideoOff
)

// The ops of the events that other calls cause. More may come.
const (
	Invite       = room.Invite
	Ask          = room.Ask
	End          = room.End
	SetLayout    = room.SetLayout
	SetMetadata  = room.SetMetadata
	SendMessage  = room.SendMessage
	SetRestreams = room.Restream
)

// FirstHost is the speaker who is the host when a room opens.
const FirstHost = room.Host

// The engines and the profiles of a [NewRoom].
const (
	Real      = room.Real
	Synthetic = room.Synthetic
	Standard  = feed.Standard
	Thin      = feed.Thin
)

// The kinds of a [Layout], and the ways in which a picture fits its tile.
const (
	Grid       = room.Grid
	Spotlit    = room.Spotlit
	SideBySide = room.SideBySide
	Custom     = room.Custom
	FitAuto    = room.FitAuto
	FitFill    = room.FitFill
	FitInside  = room.FitInside
)
