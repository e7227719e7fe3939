/* A controller on the lwIP stack: lwip_controller TAP ADDRESS CONNECTIONS_MAX.
 *
 * It has one register, and prints the value and the source address of each write. */

#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <lwip/etharp.h>
#include <lwip/tcp.h>
#include <lwip/tcpip.h>
#include <netif/ethernet.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <unistd.h>

enum { REQUEST_BYTES = 12, FUNCTION = 7, WRITE_REGISTER = 6, FRAME_BYTES_MAX = 1514 };

static int tap, connections, connections_max;
static u8_t value[2];

static err_t transmit(struct netif *netif, struct pbuf *packet) {
    u8_t frame[FRAME_BYTES_MAX];
    u16_t length = pbuf_copy_partial(packet, frame, sizeof frame, 0);
    return write(tap, frame, length) == length ? ERR_OK : ERR_IF;
}

static err_t set_up(struct netif *netif) {
    netif->output = etharp_output;
    netif->linkoutput = transmit;
    netif->mtu = 1500;
    netif->hwaddr_len = ETH_HWADDR_LEN;
    memcpy(netif->hwaddr, "\x02lwip\x01", ETH_HWADDR_LEN);
    netif->flags = NETIF_FLAG_BROADCAST | NETIF_FLAG_ETHARP | NETIF_FLAG_LINK_UP;
    return ERR_OK;
}

static void on_end(void *unused, err_t why) { connections--; }

/* Like many small devices, it expects each segment to hold whole requests. */
static err_t on_receive(void *unused, struct tcp_pcb *link, struct pbuf *data, err_t error) {
    if (!data) {
        tcp_abort(link);
        return ERR_ABRT;
    }
    u8_t frame[REQUEST_BYTES];
    for (u16_t at = 0; pbuf_copy_partial(data, frame, sizeof frame, at) == sizeof frame;) {
        at += sizeof frame;
        if (frame[FUNCTION] == WRITE_REGISTER) {
            memcpy(value, frame + 10, sizeof value);
            printf("%d %s\n", value[0] << 8 | value[1], ipaddr_ntoa(&link->remote_ip));
            fflush(stdout);
        } else {
            frame[5] = 5;
            frame[8] = sizeof value;
            memcpy(frame + 9, value, sizeof value);
        }
        tcp_write(link, frame, 6 + frame[5], TCP_WRITE_FLAG_COPY);
    }
    tcp_recved(link, data->tot_len);
    pbuf_free(data);
    return ERR_OK;
}

static err_t on_accept(void *unused, struct tcp_pcb *link, err_t error) {
    if (!link) return ERR_VAL;
    tcp_err(link, on_end);
    if (++connections > connections_max) {
        tcp_abort(link);
        return ERR_ABRT;
    }
    tcp_nagle_disable(link);
    tcp_recv(link, on_receive);
    return ERR_OK;
}

int main(int argc, char **argv) {
    if (argc != 4) return EXIT_FAILURE;
    struct ifreq request = {.ifr_flags = IFF_TAP | IFF_NO_PI};
    strncpy(request.ifr_name, argv[1], IFNAMSIZ - 1);
    tap = open("/dev/net/tun", O_RDWR);
    ip4_addr_t address, mask = {PP_HTONL(0xffffff00)};
    if (ioctl(tap, TUNSETIFF, &request) != 0 || !ip4addr_aton(argv[2], &address)) return EXIT_FAILURE;
    connections_max = atoi(argv[3]);

    static struct netif netif;
    tcpip_init(NULL, NULL);
    LOCK_TCPIP_CORE();
    netif_add(&netif, &address, &mask, IP4_ADDR_ANY4, NULL, set_up, ethernet_input);
    netif_set_up(&netif);
    struct tcp_pcb *port = tcp_new();
    tcp_bind(port, IP4_ADDR_ANY, 502);
    tcp_accept(tcp_listen(port), on_accept);
    UNLOCK_TCPIP_CORE();

    u8_t frame[FRAME_BYTES_MAX];
    for (ssize_t length; (length = read(tap, frame, sizeof frame)) > 0;) {
        LOCK_TCPIP_CORE();
        struct pbuf *packet = pbuf_alloc(PBUF_RAW, length, PBUF_RAM);
        pbuf_take(packet, frame, length);
        netif.input(packet, &netif);
        UNLOCK_TCPIP_CORE();
    }
    return EXIT_FAILURE;
}
