// What travels over the HTTP API, signaling and webhooks. `GET /openapi.json` describes each field.

/** The speaker who is a room's host at first. After a hand-over, `Room.host` is another. */
export const HOST = 1;

/**
 * @typedef {object} User Who someone is to your application.
 * @property {string} id
 * @property {string} [name] Whoever has one cannot join or ask under another.
 * @property {string} [metadata] Up to 1,024 bytes, which everyone in the room can read.
 */

/**
 * @typedef {object} NewRoom
 * @property {User} [host]
 * @property {string} [metadata] Up to 4,096 bytes.
 * @property {boolean} [private] Only the holders of viewers' tokens can watch.
 * @property {boolean} [rehearsal] The room has no feed and no recording until it goes live.
 * @property {number} [retention_s] For how long after its end the recording is kept.
 * @property {"real" | "synthetic"} [engine] Real, the default, mixes cameras and microphones. Synthetic is for load tests.
 * @property {"standard" | "thin"} [profile]
 * @property {number} [speakers] How many are expected, with the host. Capacity is held for them. The default is 4.
 * @property {string} [site] The site nearest to the host.
 * @property {string} [relay]
 * @property {string} [mixer]
 * @property {boolean} [whole_tracks] Saves all that each speaker sends on air in a track of their own.
 * @property {boolean} [quarantine] With false, media that can be shown neither to be on air nor off air is dropped, and not saved.
 * @property {boolean} [simulcast] Books the room for speakers who send simulcast, as a Speaker does.
 * @property {boolean} [portrait]
 * @property {Rung[]} [ladder] The video renditions, best first.
 *
 * @typedef {{width: number, height: number, frame_rate: number, bit_rate: number}} Rung
 */

/**
 * @typedef {object} RoomSummary
 * @property {string} id
 * @property {string} [cell]
 * @property {"real" | "synthetic"} engine
 * @property {"standard" | "thin"} profile
 * @property {string} [site]
 * @property {string} relay
 * @property {string} [standby]
 * @property {string} mixer
 * @property {number} speakers How many seats are taken.
 * @property {number} [viewers]
 * @property {string} [metadata]
 * @property {boolean} [private]
 * @property {boolean} [rehearsal]
 * @property {number} [retention_s]
 * @property {boolean} [whole_tracks]
 * @property {boolean} [quarantine]
 * @property {Rung[]} [ladder]
 */

/**
 * @typedef {object} RoomAccess
 * @property {Seats} state
 * @property {string[]} feeds The live playlist of the best rendition, at each edge.
 * @property {string[]} adaptive_feeds The multivariant playlist at each edge. Give one to a player.
 * @property {string[]} watch The watch page at each edge.
 * @property {string[]} control The control nodes that clients should use: the API nodes, if the cell has any.
 * @property {string[]} [fallback] In a cell with API nodes, those to ask if none in `control` answers.
 * @property {{urls: string[], username: string, credential: string}[] | null} ice_servers For a Speaker's configuration.
 *
 * @typedef {RoomSummary & Presence & RoomAccess & {sites?: RelaySite[]}} RoomDetail
 * @typedef {RoomSummary & {host_token: string, audience_token: string, sites?: RelaySite[]}} OpenedRoom
 */

/**
 * @typedef {"mic_on" | "mic_off" | "camera_on" | "screen_on" | "video_off"} DeviceOp
 * @typedef {"backstage" | "on_stage" | "mute_video" | "unmute_video"} StageOp
 * @typedef {"ban" | "promote" | "demote" | "hand_over"} RoleOp
 * @typedef {"join" | "leave" | "kick" | "mute" | "unmute" | "accept" | "spotlight" | "rename" | DeviceOp | StageOp | RoleOp} ChangeOp
 * @typedef {ChangeOp | "invite" | "ask" | "end" | "layout" | "message" | "go_live" | "unban" | "metadata" | "restream"} Op
 * @typedef {{self?: boolean, host?: boolean, operator?: boolean}} Mutes Each side that keeps a speaker off the air.
 * @typedef {{speaker: number, name?: string, user?: User}} Person
 */

/**
 * @typedef {object} SeatEvent A change, in its place in the room's order.
 * @property {number} version From 1, with no gaps.
 * @property {Op} op
 * @property {number} [speaker] Whom it is about.
 * @property {User} [user] Who that is.
 * @property {User} [actor] Who `by` is.
 * @property {number} by Who asked for it: 0 for a viewer, or the service itself.
 * @property {boolean} [operator] The operator asked, and not the host.
 * @property {number} seat The seat that changed, or -1.
 * @property {string} [name]
 * @property {Mutes} [mutes]
 * @property {"disconnected" | "empty" | "banned"} [reason] Set if a timeout or a ban made the change.
 * @property {boolean} [moderator]
 * @property {boolean} [backstage]
 * @property {boolean} [video_muted]
 * @property {string} [metadata]
 * @property {Layout} [layout]
 *
 * @typedef {SeatEvent & {speaker: number, token: string}} Invitation
 *
 * @typedef {object} InvitedGuest Someone who has a seat or may take one, other than the host.
 * @property {number} speaker
 * @property {string} [name] The last that they had in the room, or else their user's.
 * @property {User} [user]
 * @property {boolean} [seated]
 * @property {boolean} [moderator]
 * @property {boolean} [encoder] Their seat is that of an RTMP or WHIP encoder.
 */

/**
 * @typedef {object} SeatState A seat as the service has it. A free one has no speaker.
 * @property {number} [speaker]
 * @property {string} [name]
 * @property {number} [since] A version from which the speaker has had the seat.
 * @property {Mutes} [mutes]
 * @property {User} [user]
 * @property {boolean} [backstage]
 * @property {boolean} [video_muted]
 * @property {boolean} [mic_off]
 * @property {"screen" | "off"} [video]
 */

/**
 * @typedef {object} Seats A room's whole state at one version.
 * @property {number} version
 * @property {SeatState[]} seats
 * @property {number} [host] Absent while that is speaker 1.
 * @property {User} [host_user]
 * @property {{speaker: number, user?: User}[]} [moderators]
 * @property {string} [metadata]
 * @property {boolean} [rehearsal]
 * @property {number[]} [backstage]
 * @property {number[]} [video_muted]
 * @property {number[]} [invited]
 * @property {number[]} [silenced]
 * @property {Record<number, Mutes>} [left_muted]
 * @property {Person[]} [asking]
 * @property {number} [spotlight]
 * @property {Layout} [layout]
 * @property {boolean} [ended]
 */

/**
 * @typedef {object} Layout
 * @property {"grid" | "spotlight" | "side_by_side" | "custom"} [kind]
 * @property {(Rect & {speaker?: number, fit?: Fit})[]} [tiles]
 * @property {Fit} [fit]
 * @property {boolean} [hide_names]
 * @property {boolean} [hide_talking]
 * @property {{color?: string, image?: string}} [background]
 * @property {{image?: string, place?: Rect}} [logo]
 * @property {Record<number, string>} [avatars] An image's id for each speaker.
 *
 * @typedef {{x?: number, y?: number, width: number, height: number}} Rect In shares of the canvas.
 * @typedef {"auto" | "fill" | "fit"} Fit
 */

/**
 * @typedef {object} Signal One message of a room's signaling. Exactly one field is set.
 * @property {Seats} [seats]
 * @property {SeatEvent} [event]
 * @property {Relays} [relays]
 * @property {Sites} [sites]
 * @property {{speaker: number, late: boolean}} [notice]
 * @property {Presence} [presence]
 * @property {number} [viewers]
 * @property {string} [token]
 *
 * @typedef {{node: string, run: number, epoch: number}} Post
 * @typedef {{version: number, primary?: Post, standby?: Post, turn_ms?: number}} Relays
 * @typedef {{name?: string, probes?: string[], primary?: Post, standby?: Post, turn_ms?: number}} RelaySite
 * @typedef {{version: number, list: RelaySite[]}} Sites
 * @typedef {{disconnected: number[], codecs?: CodecChoice[], problems?: Problem[]}} Presence
 * @typedef {{speaker: number, codec: "VP8" | "H264", unseen_by?: number[]}} CodecChoice
 * @typedef {{speaker: number, media?: "audio" | "video", reason: string, message: string}} Problem Media that is not carried.
 */

/**
 * @typedef {object} Delivery The body of a webhook: the next thing that has happened in one room.
 * @property {RoomSummary} room
 * @property {boolean} [opened] Set in a room's first delivery.
 * @property {SeatEvent[]} [events]
 * @property {Seats} [state] Stands for the events that the receiver has missed.
 * @property {{segments: number, until?: string}} [recorded] In a room's last delivery, once its recording is final.
 * @property {Problem[]} [problems]
 */

/**
 * @typedef {object} Track A Matroska file of one speaker's own media.
 * @property {string} name
 * @property {number} speaker
 * @property {string} [speaker_name]
 * @property {User} [user]
 * @property {"opus" | "PCMU"} [audio]
 * @property {"H264" | "VP8"} [video]
 * @property {number} from_s
 * @property {number} to_s
 * @property {number} bytes
 * @property {{captured_at: string, length_s: number}} [skipped] Present if the feed lacks this file's time.
 */

/**
 * @typedef {object} ViewerToken
 * @property {string} token For a Player.
 * @property {string} expires
 * @property {string} feed The playlist, for any other player.
 * @property {string[]} feeds The same at each edge.
 * @property {string} watch The watch page.
 */

/**
 * @typedef {object} Restream An RTMP destination. Its key is never shown again.
 * @property {number} id
 * @property {string} [name]
 * @property {string} server
 * @property {number} rendition
 * @property {"waiting" | "connecting" | "live" | "retrying" | "ended"} state
 * @property {boolean} [operator] The operator added it, so it outlasts a hand-over.
 * @property {string} [edge]
 * @property {{code: string, reason: string, at: string}} [error] The last one, which stays when it is live again.
 *
 * @typedef {{speaker: number, url: string, urls: string[], key: string, expires: string}} StreamKey Where an RTMP encoder takes a seat.
 */

/**
 * @typedef {object} Status The service's own verdict on its health.
 * @property {string} time By the service's clock.
 * @property {"ok" | "warning" | "critical"} health
 * @property {{severity: "warning" | "critical", cell?: string, message: string}[]} findings
 * @property {(RoomSummary & FeedStatus)[]} rooms The first 20 of each cell.
 *
 * @typedef {{feed: "rehearsal" | "starting" | "live" | "stalled", behind_s: number, viewer_token?: string}} FeedStatus
 */

/**
 * @typedef {object} Recording
 * @property {string} id
 * @property {boolean} live
 * @property {string} [until]
 * @property {number} segments Each is one second long.
 * @property {number} bytes
 * @property {string} cursor
 * @property {boolean} [private]
 * @property {number} [retention_s]
 *
 * @typedef {{user: User, name?: string, version: number, operator?: boolean}} Ban
 * @typedef {{unreachable?: {cell: string, reason: string}[]}} Gaps The cells that a list lacks.
 */
