/**
 * The distributed hash table (DHT), with the interface that PIER's design asks for: keys have
 * owners in rank order, an item is put at a key for as long as it is renewed, and an owner
 * subscribes to the items of a namespace. An item is the request of a {@link
 * org.muster.protocol.overlay.Session}, and its namespace is that session's {@link
 * org.muster.protocol.overlay.Procedure}, so the table has no storage or messages of its own.
 *
 * <p>Every peer has the whole roster, so finding a key's owners takes no message, and reaching one
 * takes one hop. Nothing here is needed for a right answer. Two peers may both hold an item, and a
 * live peer may be suspected; either only costs time.
 */
package org.muster.protocol.dht;
