/**
 * What a site keeps for its analysts: the questions that they have saved, and the history of their
 * answers. Both are files in the state folder, so a backup holds them. No other site sees them.
 */
package org.muster.peer.saved;
