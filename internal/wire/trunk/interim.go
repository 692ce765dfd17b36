package trunk

// An Interim says that a run is an interim record of one packet that awaits its verdict, and what that record does to the packet's
// earlier ones. The run's stream is where the packet belongs if its relay dies. Only that relay's tail and the room's other relay get it.
type Interim uint8

const (
	// Final is for any other run.
	Final Interim = iota
	// Stated replaces the earlier records.
	Stated
	// Redated replaces all of them but the payload, which it lacks.
	Redated
	// Withdrawn cancels them, since the packet has left its queue or is surely off air. It has no payload.
	Withdrawn
)
