/**
 * How a question's time is shared out. No role divides a deadline itself. {@link
 * org.muster.protocol.scheduling.AskerTimetable} has the asking peer's moments, {@link
 * org.muster.protocol.scheduling.Timetable} the root's, and {@link
 * org.muster.protocol.scheduling.Patience} says how long a role waits for another.
 */
package org.muster.protocol.scheduling;
