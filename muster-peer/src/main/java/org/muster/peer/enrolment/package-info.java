/**
 * Keys, charters and membership records as files, which people carry between machines. Nothing here
 * needs a network or a running peer, and no private key is ever in a file that is meant to travel.
 */
package org.muster.peer.enrolment;
