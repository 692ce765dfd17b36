// What an application's backend does with the operator's token. Never give that token to a page of your users'.

import { Client } from "./client.js";
import { Control } from "./control.js";

/** @import { Gaps, NewRoom, OpenedRoom, Recording, RoomSummary } from "./api.js" */

export class Service extends Client {
  /**
   * Opens a room. Its seats are empty: the host joins with `host_token`.
   * @param {NewRoom} [room]
   * @param {string} [key] An idempotency key of your own, such as your show's id. A second call with it opens no second room.
   * @returns {Promise<OpenedRoom>}
   */
  openRoom(room = {}, key) {
    return this.request("POST", "/v1/rooms", room, undefined, key);
  }

  /** Returns the API of one room, in which the operator may do all that the host may. @param {string} id */
  room(id) {
    // The two share their nodes, so a dead one is passed over only once.
    return /** @type {Control} */ (Object.assign(new Control(this.nodes.urls, this.token), { room: id, nodes: this.nodes }));
  }

  /** Lists the live rooms. @returns {Promise<Gaps & {rooms: RoomSummary[]}>} */
  rooms() {
    return this.request("GET", "/v1/rooms");
  }

  /**
   * Lists a page of the recordings, oldest first.
   * @param {{after?: string, limit?: number}} [page] `after` is the `next` of the page before.
   * @returns {Promise<Gaps & {recordings: Recording[], next?: string}>}
   */
  recordings({ after = "", limit = 100 } = {}) {
    return this.request("GET", `/v1/recordings?${new URLSearchParams({ after, limit: `${limit}` })}`);
  }

  /** Deletes an ended room's recording and tracks for good, and reports whether it had any. @param {string} id @returns {Promise<boolean>} */
  async deleteRecording(id) {
    return (await (await this.slowly("DELETE", `/v1/rooms/${encodeURIComponent(id)}/recording`)).json()).deleted;
  }
}
