/* Answers one request on each connection in each scan: libmodbus_controller SCAN_MS. */

#include <modbus/modbus.h>
#include <poll.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <unistd.h>

enum { SOCKETS_MAX = 64, REGISTERS = 100 };

int main(int argc, char **argv) {
    if (argc != 2) return EXIT_FAILURE;
    modbus_t *server = modbus_new_tcp(NULL, MODBUS_TCP_DEFAULT_PORT);
    modbus_mapping_t *registers = modbus_mapping_new(0, 0, REGISTERS, 0);
    struct pollfd sockets[SOCKETS_MAX] = {{.fd = modbus_tcp_listen(server, 16), .events = POLLIN}};
    for (int count = 1;; usleep(1000 * atoi(argv[1]))) {
        poll(sockets, count, 0);
        for (int client = count - 1; client > 0; client--) {
            if (!sockets[client].revents) continue;
            uint8_t request[MODBUS_TCP_MAX_ADU_LENGTH];
            modbus_set_socket(server, sockets[client].fd);
            int length = modbus_receive(server, request);
            if (length < 0 || modbus_reply(server, request, length, registers) < 0) {
                close(sockets[client].fd);
                sockets[client] = sockets[--count];
            }
        }
        if (sockets[0].revents && count < SOCKETS_MAX) {
            sockets[count++] = (struct pollfd){.fd = accept(sockets[0].fd, 0, 0), .events = POLLIN};
        }
    }
}
