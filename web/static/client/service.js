// What an application's backend does with the operator's token. Never give that token to a page of your users'.

import { Client } from "./client.js";
import { Control } from "./control.js";
import { Refusal } from "./errors.js";

/** @import { Gaps, NewRoom, OpenedRoom, Recording, RoomSummary, Status } from "./api.js" */

export class Service extends Client {
  /**
   * Opens a room, in whichever cell has space. Its seats are empty: the host joins with `host_token`.
   * @param {NewRoom} [room]
   * @param {string} [key] An idempotency key of your own, such as your show's id. A second call with it opens no second room.
   * @returns {Promise<OpenedRoom>}
   */
  async openRoom(room = {}, key) {
    if (key !== undefined) return this.request("POST", "/v1/rooms", room, undefined, key);
    const tried = new Set();
    for (let next; ; ) {
      const { id, cell, alternatives } = await this.newRoomId(room, next);
      tried.add(cell);
      try {
        return await this.openRoomById(id, room);
      } catch (error) {
        if (!(error instanceof Refusal)) throw error;
        next = (error.code === "at_capacity" ? alternatives : [error.instead])?.find((other) => other && !tried.has(other));
        if (!next) throw error;
      }
    }
  }

  /**
   * Returns an id for a room that is not open yet. A backend that saves it first can repeat `openRoomById` after a crash.
   * @param {NewRoom} [room] It chooses the cell, unless that is named. @param {string} [cell]
   * @returns {Promise<{id: string, cell: string, alternatives?: string[]}>}
   */
  newRoomId(room = {}, cell) {
    return this.request("POST", `/v1/room-ids${cell ? `?cell=${encodeURIComponent(cell)}` : ""}`, room);
  }

  /**
   * Opens the room of such an id, or returns it if it is open.
   * @param {string} id @param {NewRoom} [room] @returns {Promise<OpenedRoom>}
   */
  openRoomById(id, room = {}) {
    return this.request("PUT", `/v1/rooms/${encodeURIComponent(id)}`, room);
  }

  /** Returns the API of one room, in which the operator may do all that the host may. @param {string} id */
  room(id) {
    // The two share their nodes, so a dead one is passed over only once.
    const control = new Control(this.nodes.urls, this.token, { transport: this.transport });
    return /** @type {Control} */ (Object.assign(control, { room: id, nodes: this.nodes }));
  }

  /** Lists the live rooms. @returns {Promise<Gaps & {rooms: RoomSummary[]}>} */
  rooms() {
    return this.request("GET", "/v1/rooms");
  }

  /** Returns the service's own verdict on its health. @returns {Promise<Status>} */
  status() {
    return this.request("GET", "/v1/status");
  }

  /**
   * Lists a page of the recordings, oldest first.
   * @param {{after?: string, limit?: number}} [page] `after` is the `next` of the page before.
   * @returns {Promise<Gaps & {recordings: Recording[], next?: string}>}
   */
  recordings({ after = "", limit = 100 } = {}) {
    return this.request("GET", `/v1/recordings?${new URLSearchParams({ after, limit: `${limit}` })}`);
  }

  /**
   * Deletes an ended room's recording and tracks for good, and reports whether it had any.
   * @param {string} id @returns {Promise<boolean>}
   */
  async deleteRecording(id) {
    return (await (await this.slowly("DELETE", `/v1/rooms/${encodeURIComponent(id)}/recording`)).json()).deleted;
  }
}
