/** Emulates a wide-area network between real peers, by delaying what their links receive. */
package org.muster.lab.emulation;
