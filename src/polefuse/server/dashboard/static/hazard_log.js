// Groups one intersection's alarms into events: one pair of objects over nearby frames.

import { ALARM_THRESHOLD } from "./constants.js";

const MAX_GAP_FRAMES = 20;

/** A hazard that version 0.1 saved has no is_alarm. */
export const isAlarmHazard = (hazard) => hazard.is_alarm ?? hazard.score >= ALARM_THRESHOLD;
export const listAlarms = (result) => result.hazards.filter(isAlarmHazard);

// Unique across logs, because the list reuses the row of an equal ID.
let nextEventId = 0;

export class HazardLog {
  /** Newest first. hazard is the one with the highest score, and peakFrame its frame. */
  events = [];

  /** Results may arrive in any order, and more than once. */
  addResult(result) {
    for (const hazard of listAlarms(result)) this.#addAlarm(result, hazard);
  }

  /** An alarm joins all events of its pair that are near it, since frames read later can connect two. */
  #addAlarm({ frame, objects }, hazard) {
    const objectIds = [hazard.a_id, hazard.b_id];
    const pair = objectIds.toSorted().join();
    const classes = objectIds.map((id) => objects.find((object) => object.id === id)?.class ?? "object");
    const isNear = (event) => event.pair === pair &&
      frame >= event.firstFrame - MAX_GAP_FRAMES && frame <= event.lastFrame + MAX_GAP_FRAMES;
    const alarm = { id: nextEventId++, pair, classes, hazard, firstFrame: frame, lastFrame: frame, peakFrame: frame };
    const [event, ...others] = [...this.events.filter(isNear), alarm];
    for (const other of others) {
      event.firstFrame = Math.min(event.firstFrame, other.firstFrame);
      event.lastFrame = Math.max(event.lastFrame, other.lastFrame);
      if (other.hazard.score > event.hazard.score) Object.assign(event, { hazard: other.hazard, peakFrame: other.peakFrame });
    }
    this.events = [event, ...this.events.filter((item) => !isNear(item))]
      .sort((first, second) => second.firstFrame - first.firstFrame || second.id - first.id);
  }
}
